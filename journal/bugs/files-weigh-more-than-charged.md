# A large pacs.008 took far more memory than it was charged

**Found by** a model-run test of resends. Thirty banks of one process each posted 10,000 undated transactions on four cores, and the gateways stalled.

**Cause.** A file counted nine times its bytes. But each transaction also holds every id under which its original may have been paid: about 120 if it is undated, and over 200 if it is flagged. Thirteen such files were charged 650 MB, and the heap had up to 1,250 MB after a collection.

**Fix.** Those ids are charged too, by an estimate, before any is made. At first that was all. On four cores, thirteen files were then read for 8 s and refused each other. So `/v1/pacs.008` pays for an undated file's ids by its head.

**Cost.** Fewer large files run at once, and a flagged file or a bulk of messages can get its 429 only after it has been read.

The time that admitted files need together has [a bound of its own](work-runs-out-of-time-together.md).

**Test.** `FullQueueTest.workCountsInTheBudget…`.
