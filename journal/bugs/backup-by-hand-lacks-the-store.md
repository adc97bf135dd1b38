# A backup by hand lacked its messages, and all three commands succeeded

**Found by** two independent tests of the backups.

**How it showed.** A restart of the gateway during `gateway backup`, two such commands at once, a copy that stopped early, or one flipped bit in a list of files each left a backup that passed `check-backup` and restored no waiting message.

**Cause.** All commands shared one snapshot, which a start deleted. A missing snapshot passed for a bank with no store, and a missing folder for an earlier release's backup. The list of the messages' files had no checksum that was checked.

**Fix.** A snapshot has its name only while it is whole. Each command moves it into a locked folder of its own, and asks again if another was quicker. A bank whose folder has a store must give its snapshot. `backup.txt` lists and seals every file, and a file in the index shows that the list existed. The snapshot is opened only to be read, since the old way would have mended a damaged one by leaving rows out.

**Test.** `BackupByHandTest`.

**Cost.** Each file is read once more.
