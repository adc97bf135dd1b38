# A failed copy made the gateway give up its sound store

**Found by** an independent test of the backups.

**How it showed.** One backup renamed the folder into which the gateway was copying for another. The gateway logged that its own store was damaged, and began it anew.

**Cause.** Every error of a copy ended the store, and any missing file counted as damage.

**Fix.** No snapshot is renamed while it is made. A copy that fails as if damaged only has the store opened again, which shows any damage of its own.

**Test.** `BackupSuccessionTest.aCopyThatFails…`.
