# A restart with 100 million accounts

**Problem.** On separate machines a member took 9 to 15 s to load the genesis, and service is owed 10 s after a blackout. A restart loads a snapshot instead, so we profiled that.

One member of a ledger of 1,000 banks started alone, with the flags of a host of eight cores but no early touching of its heap. Its snapshot of 434 MB and its changes were in the page cache, and it had next to nothing to replay.
The machine was overloaded several times, so these are CPU-seconds. It had its state after 17 to 23 in four runs. One profile gave:

| Work | Measured | Least, by arithmetic |
|---|---|---|
| The JVM until it listens | 3.1 | |
| Loading, on all cores: the first touch of memory | 1.6 or more | 0.2 for 2 GB at 10 GB/s |
| Reading and unpacking | 1.4 | 0.4 for 212 million words |
| Hashing | 1.5 | 1.1 for 37 million blocks at 30 ns |
| On one thread: the manifest, the tree's levels and the accounts' directory | 1.3 | 0.1 |

The rest is mostly the compilers, the collector and the warm-up of vector hashing. On eight idle cores that makes loading about 2 s, which agrees with the [2.5 to 2.9 s](snapshots-of-changes.md#results) of a quiet machine.
From a cold disk the bound is the disk: 928 MB of scattered accounts take 5 to 6 s at 150 to 190 MB/s, and loading begins only once every chunk's frame has been found.

Each change ran three times, beside the unchanged build.

| Change | Counted | Before | After | Kept |
|---|---|---|---|---|
| The directory makes no inverse and no run for each leaf | The snapshot thread | 2.1, 2.1, 2.6 | 1.8, 1.8, 1.8 | Yes |
| One buffer for a thread's packed chunks | The other loading threads | 5.2, 5.6, 7.0 | 5.5, 7.1, 8.2 | No |
| No vector hashing. We guessed that compiling it kept the loading threads slow | The same | 4.0, 5.4, 7.2 | 4.8, 6.3, 7.4 | No |

Not tried: loading chunks while the disk still delivers later ones, and building the directory on several cores. Each could save under a second.

## Before the first snapshot

A young ledger restarts from its genesis. `blackout --apart --members 4 --gateways 3 --accounts 100000000 --rate 20000`, with four cores for each, had its last gateway writing after 19.5 and 18.7 s, and after 19.1 and 19.7 s without the practice of a view change.
A member's execution thread used 16 CPU-seconds by then. Most of building the opening tree was noting each word as changed, about five times over, only to forget it all. Without that it takes 2.7 to 4.4 CPU-seconds, against 11.2 to 13.8, in three runs each. The drill was not run again.
