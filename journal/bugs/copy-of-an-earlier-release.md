# A copy of what 4.0.0 paid was paid again once it had lost an identifier

**Found by** a model-run test of copies on an upgraded ledger.

**How it showed.** 4.0.0 paid a pacs.008 with no UETR. After the upgrade the same message, less its `TxId` or its `InstrId`, paid again.

**Cause.** That release left only an id and a seal, and both are hashes of the lost text.

**Fix.** Such a payment holds its like of that day, unless that [looks new](../../docs/resends.md#before-version-4-of-the-rules). This release's short seals flip one bit, so that its own payments, which leave all their names, hold no like.

**What has no fix.** Take a transaction with its own `TxId`, an agent and a fresh stamp, beside a payment of 4.0.0 with its accounts and amount. It is a second payment, or a copy that has traded its `InstrId` for that `TxId`. The ledger and the message are the same in both pasts. Holding it would stop the commonest kind of second payment for the rarest kind of copy, so it is paid. One with no `TxId`, no agent, a flag or an old stamp is held.

**Cost.** Sound payments are held on the day of an upgrade: 4 of 14,919 in one run of the drill `upgrade`, which has 100 accounts a bank and 99 amounts. The drill resent those unchanged, and would have failed. By arithmetic it could already fail so, for the like of a UETR. It now checks that each hold names a payment with the same accounts and amount, and takes the manual's way out, with the same load and limits. A UETR with no `TxId` now waits for the feed too.

**Test.** `CopiesTest.aCopyOfWhatTheFourthReleasePaidIsNotPaid`, `ShortSealsApiTest`.
