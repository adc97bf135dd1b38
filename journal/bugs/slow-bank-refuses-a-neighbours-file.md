# One bank's slow disk had its neighbour's file refused

**Found by** a model-run test of [the bound in time](../time-as-a-room.md), before it was released.

**How it showed.** Beside a bank whose syncs took 1.5 s, one with nothing open got 429 for 23 of 29 files of 500 transactions.

**Cause.** The slow bank's waits made the process count as behind, and its writes filled the room that was then left.

**Fix.** A bank that holds little keeps the usual room, unless eight others hold much. A write that hangs also gives its room back once its caller has been answered.

**Cost.** A process that is really behind has up to eight more writes open.

**Tests.** `WorkloadTest.norDoesOneWhoseOwnAnswersComeLateKeepOutANeighboursFile` and `HeldByRequestsTest.butItTakesNoMoreOfTheTimeThatOthersFilesNeed`.
