# One bank's hung merges could stop the other banks' indexes

**Found by** a model-run reading of the gateways. It was never seen on real processes.

**Cause.** All indexes share three to eight threads for merges, and one index may take three. An index takes no writes once 90 files wait.

**Fix.** An index with 32 files and no merge under way adds a thread, up to 256. A thread for each bank from the start was not chosen, since all would then merge at once.

**Left.** Eight folders that each hang in a flush still take all threads for flushes.

**Test.** `OldIndexTest.itsFilesAreMergedThoughOthersHoldEveryThreadForThat`, which takes the threads away in place of hanging them.
