# A return that named two payments paid one of them back

**Found by** a model-run test of messages between banks.

**How it showed.** A return gave one payment's `OrgnlTxId` and another's `OrgnlClrSysRef`. The second was paid back, to its account.

**Cause.** A UETR won over a place, and a place over a `TxId`, in silence. A sender's own `ClrSysRef` can look like a place.

**Fix.** `Originals` looks up each name that is given, and marks a payment that another name contradicts. A return or a pacs.028 is then `PDNG`, `conflicting_identifiers`, and uses up no id.

**Not chosen.** Demanding that a `TxId` beside a UETR find that payment. Its id also rests on a date and an agent, which returns often leave out or spell otherwise, so true returns would be held. The first fix let it count against a UETR only if it found another payment.

**That was not enough.** A model-run test of the fix paid the wrong account with an undated `TxId`, and with another payment's `EndToEndId`. So a long seal now has an `IdentifierCheck`: 15 bits for each of the three identifiers, which need no date or agent. One wrong identifier in 32,768 passes. The seal's names could not serve, since each also covers a day and a `MsgId` or an agent. A payment from before the switch has no check.

**Cost.** A pacs.028 with both a UETR and a whole `TxId` now waits for the feed. A quote with identifiers costs a receipt, and a long seal 6 bytes.

**Test.** `ConsentApiTest.aReturnThatNamesTwoPaymentsPaysBackNeither` and `aUetrDoesNotExcuseAnyOtherIdentifierOfItsTransaction`.
