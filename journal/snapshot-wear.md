# Snapshots follow the traffic

**Problem.** With 15 million accounts at 3,000 transfers/s, a member wrote a snapshot every 8 s: 1 TB a day for 35 GB of blocks. It wrote one at the
first tick after 512 blocks, because a small block was thought to cost 5 ms to replay. That was a time on the clock of a crowded host, over the first few hundred blocks.

## What a replay costs

A cold member of 3.0.0 on eight cores of a busy machine, restarted twice on each copy of a data folder. The CPU of all its threads, from `loaded the state` to `restored the state`:

| Load | Blocks | CPU-seconds | Of those, in execution | Seconds on the clock |
|---|---|---|---|---|
| 3,000/s | 465 | 0.5, 0.8 | 0.15, 0.20 | 0.2, 0.4 |
| | 4,594 | 3.0, 3.1 | 0.52, 0.63 | 0.7, 0.8 |
| | 8,269 | 3.4, 3.9 | 0.77, 0.80 | 1.0, 1.2 |
| | 11,973 | 4.2, 4.6 | 0.93, 1.09 | 1.2, 1.6 |
| 60,000/s | 594 | 1.5, 2.0 | 0.33, 0.36 | 0.4, 0.5 |
| | 1,311, which is one tick | 2.4, 2.5 | 0.56, 0.59 | 0.7, 0.7 |

Beyond the first few thousand, a small block costs 0.18 ms. The rest is compiling, and hashing the changed leaves once at the end, which levels off at 1.1 to 1.9 CPU-seconds.

## Options

By arithmetic on those figures, at 3,000/s:

| A member writes | Every | Longest replay | CPU-seconds |
|---|---|---|---|
| After 512 blocks, as before | 8 s | 1,300 blocks | About 1.3 |
| At each half unit of work | 21 s | 4,700 | 3.0 |
| At each unit (chosen) | 41 s | 8,000 | 3.6 |

The second and third differ by half the writes, and by little replay. So the count of blocks now grows with the state, to 8,000 at 15 million accounts, and stays 512 below a million.

The unit alone would have let a tick pass now and then at 60,000/s, and doubled that replay. So a member also writes if the next tick would leave it over a unit and a quarter.
From about 40,000/s it thus writes at every tick, as before.

**Cost.** A light load's longest replay is about 2 CPU-seconds longer than it was, and 1 longer than a burst's. A restart hashes the state when it loads it and again after the replay.
Leaving out the first would win most of that back, but damage to a snapshot would then look like a divergence. It was not built, nor were incremental snapshots.

**Corrected.** Those 2 CPU-seconds are more on the clock of a crowded host. With 11 processes on six cores at 3,000/s, three restarts each:

| Blocks to replay | Replay, s | Last bank, s |
|---|---|---|
| 371 | 0.7, 1.2, 0.9 | 11.6, 11.9, 11.2 |
| 5,290 | 4.1, 3.6, 4.0 | 12.9, 16.7, 14.4 |

And leaving out the first hashing [would win little](warm-soon.md#what-failed). The 10 s matter more than wear, so the count is now 2,000 blocks at 15 million accounts. At 3,000/s that is
a snapshot every 14 s, and by arithmetic a longest replay about 1 s above that of 512 blocks. Only snapshots that hold just the changes would give both.

**Test.** `SnapshotScheduleTest`.
