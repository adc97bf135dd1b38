# A store with no messages was never backed up

**Found by** an independent test of the backups.

**How it showed.** A bank that used only statements had no backup of its store, and its status showed a fresh one.

**Cause.** A backup was made only if the credits had a position.

**Fix.** Every store is backed up. A gateway that starts with none restores its own backup of that kind, and does not begin to take offers for it.

**Test.** `ReportsBackupApiTest`.
