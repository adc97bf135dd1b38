# An index whose list of files was cut paid ids twice

**Found by** a model-run test of disks.

**How it showed.** With 60 bytes cut off `index/MANIFEST-*`, a resend during the start paid 4,000.00 for 2,000.00.

**Cause.** RocksDB forgot the newest table file, and replayed a later summary from its log. The count that noticed it ran in the background, while ids were called new.

**Fix.** The index has no log, and one that an earlier release wrote is read in full before its first use. [The design](../whole-index.md) has the options and the cost.

**Test.** `WholeIndexTest`, and `RocksStoreTest.noRunIsLoggedAndEachOutlivesACrashOnlyWithAllBeforeIt`.
