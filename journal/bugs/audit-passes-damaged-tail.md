# `audit` called a log sound whose newest file was damaged

**Found by** a model-run test of the fixes to storage.

**How it showed.** One flipped bit turned "1 to 976 are sound" into "1 to 730 are sound", with exit code 0. On data of 2.0.0, that release named the damaged height, so the new block index had made this worse.

**Cause.** The audit took the end of the history from what the log holds, and a log forgets what is damaged. Below the newest block that leaves a gap, but above it nothing. Opening the log passed
over such damage in silence. Where the index listed the blocks, the damage was logged, and the audit still ended early with success.

**Fix.** The log checks the synced bytes after its newest block when it opens, logs and counts damage there, and remembers the highest height that it has lost. The audit fails if that is above its end.
A torn tail is still no damage. A log whose next file is gone fails the audit too, unless it is in a backup that has all the files on its list: the node may have begun that file
while the backup was made. The first version of this fix took that for damage, and would have refused such backups.

**Test.** `AuditRunTest.damageToTheNewestBlocksIsNotTheEndOfTheHistory`: a flipped bit, a spoilt header and a lost file, with and without an index entry.

**Cost.** None.
