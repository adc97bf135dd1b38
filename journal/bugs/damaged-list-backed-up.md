# A damaged `MANIFEST` was backed up

**Found by** a model-run test of [the index's repair](damage-ignores-backup.md).

**How it showed.** A running index's list of files was damaged. Its next backups took the place of the sound ones, and could not be restored.

**Cause.** Only table files were verified, and a running RocksDB never reads that list.

**Fix.** Each copy is opened before it is stored, and must give the index's own summary. If not, the index is repaired. So it is if the copying itself meets damage, which has no test.

**Cost.** One read-only opening for each backup.

**Test.** `AutomaticBackupsTest.damageToTheListOfFilesOfARunningIndexIsNotBackedUp`.
