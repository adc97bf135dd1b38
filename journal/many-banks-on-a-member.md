# What a thousand banks cost a member

## The problem

With 1,000 banks most batches hold one or two transfers, and each earns up to three result frames from every member. One
thread wrote them all. At 20 µs a frame it can write 50,000 a second, and 60,000 transfers a second need about 90,000.

## The tool

A thousand real gateways under load do not fit beside their members on one shared machine, so `simulate census` counts instead.
The simulator had hidden this wall, since it charged 5 µs a frame and had its own layout of threads. A census uses production's.

| Tried | Result |
|---|---|
| The signing record's real segments of 4 MiB, with the table's four runs side by side | Out of memory at 4 GB, in the checker's copies of the record. With 128 KiB, one run at a time, 1 GB is enough |
| All gateways start at once | Their timers fall in step. At only 3,000/s the worst p99 was 103 ms. They now start over half a second |
| A table at 3,000/s, with windows of 1 s | 134 s of CPU, too much for a test. With 2,000/s and 0.5 s it still took 115 s, both on a crowded machine |

The table allows 5% and not an exact match, since any change draws the run's chances anew. That margin is a guess.

## Results

Simulated, at 60,000/s on the reference sites, one seed each. The step is the first 0.8 s of load. The kill falls in a window of 0.6 s.

| The worst p99, ms | Before | Four more threads | And steadier wishes |
|---|---|---|---|
| 1,000 banks, a step from idle | 897 | 48.7 | 48.7 |
| 30 banks, the same | 46.8 | the same path | 46.4 |
| 30 banks, steady | 47.4 | the same path | 46.4 |
| 1,000 banks, the leader killed | | | 112 |
| 30 banks, the leader killed | 90.2 | the same path | 90.2 |
| 1,000 banks, 13 members, the national sites and shares, 200,000/s for 0.3 s | | | 91.2, on 3.6 of 8 cores |

**Threads are the whole gain.** The first 32 banks stay on the thread that makes the results, which saves a hand-off. Counting
connections in place of banks would have moved a small ledger's gateways off that thread as they reconnected.

**The loop.** A late ledger made a gateway send fewer batches, so that it counted as quiet and asked for three frames a batch.
Now a busy gateway stays busy while it always has callers waiting, and becomes busy with its fiftieth batch. That was expected
to help a step at 1,000 banks, and changed nothing in its first 0.8 s. At 30 banks it saves 14% of the step's result frames.
A gateway whose callers had to wait for a later certificate still asks for that one at once, as it must when two members are down.

**Not built: fewer frames for quiet banks.** A quiet bank could let the locked OUTCOME wait for the COMMIT's frame, which
saves a third. But that adds 8 to 16 ms just when a site has gone dark, and a member has cores to spare: 4.4 of 8 are in use.
[Other frames](frames-of-small-banks.md) were cut later.

On real processes, with 400 banks on their own connections at 8,000/s and four members on an overloaded machine, a member's
new threads took 0.14 of a core and the results thread 0.05.

## Loops over all banks

Thread CPU time in µs, the range of three runs in turn. A block has 250 batches from banks whose sizes fall as 1/rank.

| | 30 banks | 1,000 | 4,096 |
|---|---|---|---|
| The tree of banks, rebuilt | 34 to 36 | 172 to 180 | 559 to 634 |
| Only the changed paths | 32 to 47 | 87 to 98 | 158 to 192 |
| Advancing an idle pool and choosing from it, over all banks | 2 to 3 | 21 to 32 | 92 to 118 |
| Only the banks that wait or have moved | 1 to 2 | 1 | 3 to 4 |

Shares of the log are now reckoned when asked for, which was not timed. What remains for each bank is copying or comparing a
reference or a hash, and `Holding`: 8 bytes a bank, 100 times a second from each member, or 4.8 MB/s at a leader of seven with 1,000 banks.

Beyond about 2,700 banks, half an assured share held no batch, so a congested leader owed nobody anything. The share is now at least 512 bytes.
