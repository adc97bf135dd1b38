# After a hang of the disks, the timeout was a third of the hang

**Found by** a model-run test of the core on real processes.

**How it showed.** Every disk hung for 90 s, and all but the next opener's came back. Service resumed after 31.7 s.

**Cause.** The hung sync entered the average in full, and the timeout holds four times that average. It falls only with further
syncs, and a view that waits for its timeout makes none.

**Fix.** A sync counts for 2 s at most, unless the one before it was as slow. Two quick syncs bring the average down to 500 ms.

**Test.** `SyncTimesTest`. The simulator books a sync's time as it begins, so only real processes show the whole story.

**Cost.** None measured.

**Not chosen.** A plain cap on each sample would stop a ledger whose disks all take 5 s for every sync, which crawls today.
