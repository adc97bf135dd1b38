# `audit` called a freshly restored folder damaged

**Found by** a model-run test of the upgrades and the operator's tools.

**How it showed.** The block log began a new file while `node backup` copied it. After a restore and before the first start, `audit --node` exited with 1.

**Cause.** The backup listed the files once, so its last one named a successor that it lacked. The audit excuses that only in a backup's own folder.

**Fix.** The backup lists the log again until no file is new. A backup of an earlier release can still show it, until the node has started.

**Test.** `GrowingLogTest`.
