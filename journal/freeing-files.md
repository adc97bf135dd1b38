# Deleting a large file holds up the signing record

**Problem.** With all nodes on one disk, two of five kills were followed 9 and 21 s later by waits of 0.8 and 4.5 s, while syncs were slow. We suspected the writing of snapshots or sealed segments.

A probe overwrote and synced 4 KB every 2 ms, as the signing record does, while seven threads did what seven members do. The disk was a busy virtual one, with ext4 mounted with `discard`.

| Each of the seven | The probe's longest sync in three runs, ms |
|---|---|
| Does nothing | 7, 6, 8 |
| Writes 128 MB with a sync every 2 MB, in under 2 s | 10, 5, 20 |
| The same in 6 s | 11, 6, 11 |
| Writes 64 MB with one sync | 143, 179, 129 |
| **Deletes its 128 MB file** | **114, 64, 124** |
| Deletes it, and cuts it down by 4 MB at a time | 9, 7, 14 |

The guess was wrong: snapshots sync every 2 MB and sealing every 1 MB, which does no harm. Deleting does, and all members deleted a snapshot within the same second or two, every 8 s.
That is a tenth of a second and not 4.5, so it is one cause, and the long waits were not reproduced.

| Option | Why, or why not |
|---|---|
| Write the next snapshot over the old file | Frees nothing, but ruins a backup that is reading it, and does not help the block log. Not built |
| **Unlink at once, and cut the file down on another thread** | Chosen, for snapshots and log segments |

A file with a second name is left whole, and so is one that a backup has locked. With under 4 GiB free, room comes back at once.

**Test.** `SlowDeletionTest`.
