# A copy of what 4.0.0 paid was paid again once it had lost an identifier

**Found by** a model-run test of copies on an upgraded ledger.

**How it showed.** 4.0.0 paid a pacs.008 with no UETR. After the upgrade the same message, less its `TxId` or its `InstrId`, paid again.

**Cause.** That release left only an id and a seal, and both are hashes of the lost text.

**Fix.** Such a payment holds its like of that day, unless that [looks new](../../docs/earlier-releases.md#what-400-or-earlier-paid). This release's short seals flip one bit, so that its own payments, which leave all their names, hold no like.

**A second step.** A copy with a new stamp or UETR still paid if it had traded an identifier. The lost text can often be guessed, and a guess can be checked against the hash. So the bank's other identifiers in the register are tried, and the copy's own texts as the `InstrId`. Where the register lacks the copy's agent, or has over 16 identifiers of its bank, a new stamp no longer frees a like payment.

**What has no fix.** 4.0.0 paid under the hash of a `TxId`, a day and an agent's text X. A message comes that looks new, with those accounts, that amount and the `TxId` T, and X is neither in it nor in the register. In one past the first `TxId` was T, and in the other it was not. Only X could tell them apart, so the name that 4.0.0 left is not one that this message has. The same holds for a lost `InstrId`. A rule must treat both pasts alike, and two different payments must both pay. Only a copy that has gained a UETR, at a bank with over 16 identifiers, is missed for the cost of the search.

A model-run test then paid twice where the copy's own agent was unlisted, or the original gave a member id as `Othr/Id`. All of the payer's identifiers are now tried for those too. It also did so with a copy that has gained a nearby date, which stays open.

**Not chosen.** Holding every like of that day. With `default_accounts`, all payments of one amount between two banks are alike, so a bank that sends no UETR would stop for the rest of the day of its upgrade.

**Cost.** Sound payments are held on the day of an upgrade: 4 of 14,919 in one run of the drill `upgrade`, which has 100 accounts a bank and 99 amounts. The drill resent those unchanged, and would have failed. By arithmetic it could already fail so, for the like of a UETR. It now checks that each hold names a payment with the same accounts and amount, and takes the manual's way out, with the same load and limits. A UETR with no `TxId` now waits for the feed too.

**Test.** `CopiesTest.aCopyOfWhatTheFourthReleasePaidIsNotPaid`, the test after it, and `ShortSealsApiTest`.
