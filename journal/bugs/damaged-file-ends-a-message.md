# A received message that failed its hash was ended for good

**Found by** an independent test of the backups.

**How it showed.** A stopped gateway's files turned to zeros, and it started while its backup store was away. Its 20 waiting messages never came, and their sound backup was replaced.

**Cause.** The files for release 5.0.0 entered the store unchecked, and the receiver ended a damaged message where the sender only discarded it.

**Fix.** A file or a backup's copy is checked against its ref before it enters the store (`StoredNotices`), and the receiver discards too.

**Test.** `BackupSuccessionTest.aDamagedFileOfAMessage…`.
