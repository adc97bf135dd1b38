# A restore read only the 256 oldest backups

**Found by** an independent test of the backups.

**How it showed.** In a bucket that refused deletes, the message of a return that was `ACSC` did not come back after a lost disk.

**Cause.** The gateway held at most 256 manifests, and names sort by their time.

**Fix.** Manifests are read one at a time, the newest first, and of each run only as far back as the first whole one.

**Test.** `BackupSuccessionTest.aRestoreReadsOnlyTheNewest…` and `aRestoreFindsTheNewest…`.
