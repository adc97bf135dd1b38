# `audit` calls a log sound whose newest file is damaged

**Found by.** A model-run test of the fixes to storage. It is open, and has no test yet.

**How it showed.** One flipped bit turned "1 to 976 are sound" into "1 to 730 are sound", with exit code 0. On data of 2.0.0, that release named the damaged height, so the new block index made this worse. `node check-backup` refuses the same folder.

**Cause.** `BlockLog.scanUnindexed` passes over damage in silence, and `AuditRun` takes the end of the history from what is held.
