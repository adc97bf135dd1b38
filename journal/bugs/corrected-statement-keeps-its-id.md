# A statement with another date kept its ids

**How it showed.** A camt.053 that was asked for again with another `date` had the same `MsgId` and `Id`, so a receiver would drop the correction. An account's `ElctrncSeqNb` also skipped the days on which it did not move.

**Cause.** The id left the date out, and the sequence number was the day's number.

**Fix.** Every camt's ids hold its date. Adding it only when `date` is passed would have kept the old ids, but a program with the SDK always passes one. The optional sequence number is gone: counting an account's statements would take its whole history.

**Test.** `StatementsApiTest.aStatementWithAnotherDateHasOtherIdsAndNoneHasANumberThatCouldSkip`.
