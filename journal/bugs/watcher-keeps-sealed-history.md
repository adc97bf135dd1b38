# A watcher that was restored from an archive's backup kept all its sealed blocks

**Found by** a model-run test of the upgrades and the operator's tools.

**How it showed.** It pruned its log and called its disk flat, while `sealed/` kept every byte.

**Cause.** Segments were dropped only by the chore that seals, which a watcher never ran.

**Fix.** That chore runs wherever there are segments, and on a watcher only drops them.

**Test.** `PledgedBlocksTest.aWatcherDropsTheSegmentsThatAnArchivesBackupGaveIt`.
