# Snapshots of changes

**Problem.** Whole snapshots were spaced by the size of the state: 52 s apart at 100 million accounts, which at 200,000 transfers/s leaves over 10 million to replay.
At the other end, a member with 15 million accounts at 3,000/s wrote 0.4 to 1.6 TB a day, and [each schedule](snapshot-wear.md) only traded that against the restart.

## Options

By arithmetic, for 2 s of uniform traffic at 200,000/s over 100 million accounts. Only the last was built.

| A file holds the changed | Bytes | Remark |
|---|---|---|
| Chunks | 1.7 GB | Every chunk changes |
| Leaves | 200 MB | The tree already knows which they are |
| Accounts, by number | 13 MB | Loading would search for each, and splits, holds and approvals would each need a form |
| **Words, by position** | 5 MB | One bit for each word in memory, and the same code for every table |

## What follows from values by position

- A patch fits any state within its span. So the chain of changes never stops for a whole snapshot, which can take a minute, and the whole one before stands in for a damaged one with no more replay.
- Loading patches each chunk and hashes it once, against the last manifest. No file has checksums. If a chunk is wrong, the earlier manifests tell which file made it so.
- A peer is served patched chunks, which are those of a whole snapshot of that height. State transfer has no new message, and stays fresh though whole snapshots are rare.
- Words that speculation has changed above the frozen height stay marked for the next file.

A whole snapshot is due by the bytes of the changes, so all writing follows the traffic. The price is a longer unsealed log, and two bits of memory for each word, 3% of the state.

## Results

With 15 million accounts at 3,000/s and uniform traffic, a member wrote 166 KB every 3.9 s, where it had written 65 MB or more every 14 s. With the whole snapshots that is 14 to 22 GB a day, by arithmetic.
Its longest replay falls from about 3,300 blocks to about 650.

Four members with 100 million accounts, numbered from 1, ran at 200,000/s of uniform traffic on one quiet machine of 32 cores. All were killed, their files dropped from the cache,
and each restarted on eight cores. Each build had one cluster, restarted three times from nearly the same files.

| | Blocks replayed | Loading, s | Replay, s | From the start commands to 60,000 new transfers, s |
|---|---|---|---|---|
| Whole snapshots only | 2,960 to 3,012 | 2.9, 2.8, 2.6 | 3.2, 3.4, 2.7 | 8.4, 8.5, 8.0 |
| With changes | 246 to 293 | 2.8, 2.7, 2.5 | 0.5, 0.7, 0.6 | 6.4, 5.4, 5.2 |

Both kills fell within 10 s of a whole snapshot's end, which is the old way's best moment: at its worst it replays about twice as much or more. Loading already used all cores, and patching did not slow it.

With 100 million scattered accounts and uneven balances a whole snapshot takes 928 MB. An idle member loaded it from the cache in 4.3 s, once, on a busy machine.

**Tests.** `ChangesTest`, `SpeculationTest`, `SnapshotScheduleTest`, and `BlackoutTest`, whose expected failure now passes.

## Damage under a running node

At first only a restart checked the files. Whole snapshots had been replaced within minutes, but a file now stays in use until changes have piled up on it.
With one file torn at all four members, every backup failed and an empty standby with no opening balances was still at height 0 after 100 s.

| Option | Why, or why not |
|---|---|
| Check each chunk as it is served | It hashes the whole state for every transfer, and a backup does not go through the node |
| **Check eight more chunks with each file of changes** | Chosen. The cost is the same at any size. A round of 15 million accounts takes about 115 files, so a larger state may be written anew first |
