# A return that named two payments paid one of them back

**Found by** a model-run test of messages between banks.

**How it showed.** A return gave one payment's `OrgnlTxId` and another's `OrgnlClrSysRef`. The second was paid back, to its account.

**Cause.** A UETR won over a place, and a place over a `TxId`, in silence. A sender's own `ClrSysRef` can look like a place.

**Fix.** `Originals` looks up each name that is given, and marks a payment that another name contradicts. A return or a pacs.028 is then `PDNG`, `conflicting_identifiers`, and uses up no id.

**Not chosen.** Demanding that a `TxId` beside a UETR find that payment. Its id also rests on a date and an agent, which returns often leave out or spell otherwise, so true returns would be held. It counts against a UETR only if it finds another payment of that payer.

**Cost.** A pacs.028 with both a UETR and a whole `TxId` now waits for the feed.

**Test.** `ConsentApiTest.aReturnThatNamesTwoPaymentsPaysBackNeither`.
