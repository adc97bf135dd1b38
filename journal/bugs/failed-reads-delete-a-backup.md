# A few failed reads deleted the only backup of the messages

**Found by** an independent test of the backups.

**How it showed.** A replacement started two hours late, and the bucket answered `NoSuchKey` for five seconds. The gateway deleted the backup and logged nothing.

**Cause.** A backup that was not whole counted as taken in once it was an hour old. Likewise a manifest that could not be read went after a day, and a twin's backup after 30 days by this gateway's clock, whether or not it had been taken in.

**Fix.** Only a backup that was read whole counts. Any other is tried again after growing pauses, and shows as a problem. [The design](../backups-that-prove-themselves.md) has the options.

**Test.** `BackupSuccessionTest.anOldBackupThatCannotBeRead…` and `aClockThatIsFarAhead…`.

**Cost.** A backup that a crash left unfinished can stay for seven days.
