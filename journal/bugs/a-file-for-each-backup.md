# Each backup left the mirror one more open file

**Found by** reading the profile of spares at full size, where merges took 12% and backups 8% of the CPU, and then counting the files and writes of the mirror's table alone.

**How it showed.** Only in that count. A gateway that writes one log kept a file for each flush, and each backup flushes. That is 1,440 open files a day for each bank that gets a text every minute, and they stay for 15 days.
A gateway that also takes its twin's log kept few files, but wrote each byte eight times. Each new file is also backed up again.

**Cause.** The table has levels, and its keys grow at the ends of a few ranges. With one range no two files overlap, so RocksDB moves them down and never merges them.
With two, every flush spans all that the first level has of the later range, and that level could hold 256 MiB.

**Cure.** Before each backup `SmallFiles` merges eight small neighbours, if there are such. The first level now holds 8 MiB. These are single runs with random rows of 1 KiB. The later ones also count what a backup's local copy writes.

| Logs | Flushes | Files before | Files now | Times written before | Times written now |
|---|---|---|---|---|---|
| 1 | 300 of 20 KB | 301 | 14 | 1.1 | 7.0 |
| 1 | 150 of 2 MB | 151 | 39 | 1.0 | 1.9 |
| 2 | 300 of 20 KB | 4 | 4 | 18 | 20 |
| 2 | 150 of 2 MB | 9 | 22 | 8.3 | 4.4 |

**Not chosen.** Merging runs of like size, as the credits' table does, is one line. With two logs it left 15 files and wrote 4.1 times in 300 flushes of 2 MB, where the cure leaves 42 and writes as much.
But that factor grows with the history, and a gateway with no twin would pay it too.

**Cost.** A gateway with no twin writes its texts twice, or more often if they are few. A merge of up to 64 MiB holds the store's shared lock, so the daily drop of a table can wait for it, and other calls wait behind that drop.

**What is left.** Files of 8 MiB or more are never merged, so their number grows with the bytes that are kept. The spares' profile was not taken again.

**Test.** `SmallFilesTest`.
