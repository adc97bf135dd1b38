# After a takeover a gateway took its twin's mark, or disowned its own backups

**Found by** an independent test of the backups.

**How it showed.** The old writer lost its disk after `gateway takeover`. With one data path it took its twin's mark and never told of 20 credits. With two it told of every credit again, and lacked its offers' parties.

**Cause.** A gateway was named by its folder's path and its `spare` setting, which the command swaps.

**Fix.** It is named by its `name`. The store notes that name, so a copy of a twin's folder gives no mark either. Of the preview's backups it takes the lower mark of both roles. [The design](../backups-that-prove-themselves.md) has the options.

**Test.** `BackupSuccessionTest`, `BackupSeedsTest`.

**Cost.** A gateway that is renamed tells of every credit again.
