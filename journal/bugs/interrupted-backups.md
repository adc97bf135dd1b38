# A backup or restore that was cut short could not be run again, or passed for whole

**Found by** reading, during model-run tests of storage and disks.

| What | Fix |
|---|---|
| A node started from half a restore | The folder has `restore-unfinished` until the end. Nothing else opens it, and a second restore begins again |
| A failed `node backup` or `gateway backup` left its folder, so the next said "exists already" | `DraftFolder` gives it its name last |
| A failed `gateway backup` left its snapshot's hard links on the gateway's disk | They are removed in any case |
| Damage to a backup's `annals/` or `evidence/` passed its check | `backup.txt` has their digest |
| No backup could be checked without the opening balances | They are read only if there is no snapshot |

The data folder may be a mount point, so a restore cannot rename a draft into its place.

**Test.** `RestoreCommandsTest`. **Cost.** None.
