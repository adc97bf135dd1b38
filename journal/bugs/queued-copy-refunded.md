# A queued copy of a paid payment ended with the advice to refund it

**How it showed.** In a run on real processes, 48 payments were each sent with and without their UETR. None was paid twice, but 26 copies stayed in the queue
as `possible_duplicate`. With a short deadline such a copy ended as `RJCT DS02`, and its `next` in the record was `release`. A bank that follows the cursor would
give its customer back money that has been paid.

**Cause.** The payer never rejects what another id or bank may have paid. The queue must end every row, so at the deadline it used the id up with a plain cancel,
which the record takes for the bank's own.

**Cure.** Whatever is held because it may have been paid otherwise ends as `RJCT AM05`, whose `next` is `investigate`.

**Test.** `QueueApiTest.aCopyThatWaitsUntilItsDeadlineIsNotToBeRefunded`.
