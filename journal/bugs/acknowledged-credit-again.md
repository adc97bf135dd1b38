# An acknowledged `ACSC` came again

**Found by** a model-run check of clients' records.

**How it showed.** When the payer resent at a lagging spare, the payee's gateway handed out the acknowledged `ACSC` again, 39 times in 40. So it did with a pacs.009 that was resent under a new header.

**Cause.** Every offer that ended in a credit added an outcome, also one that arrived after the credit. Copies of a paid message were told apart by their bytes.

**Fix.** Only the reading of the feed adds a credit to the inbox. The acknowledgement of a transfer's message ends all its copies, by the credit's `ref`.
A gateway remembers the last 16,384 of those, and none across a restart, so a bank must still book a `ref` once.

**Test.** `MessageLifeTest.anAcknowledgedCreditDoesNotComeAgainWithALateCopyOfItsOffer` and `anAcknowledgedReturnDoesNotComeAgainUnderAnotherHeader`.
