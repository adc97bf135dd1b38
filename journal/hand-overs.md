# A thread wakes only for work that would wait

## The problem

A payment passes about twenty hand-overs in its two gateways. [The beat](beat.md) made them cheap by letting every thread nap for 2 to 8 ms, and held letters, pages and batches for 3 and 12 such beats.
At 10,000 payments a second on 32 cores the median was 307 ms, where the network needs 70. The beat began at 1,000 calls a second however idle the host was, and it moved the sockets between threads, which took three classes.

[The table](where-the-time-goes.md) says that the gateways compute and all else waits. A profile had 1.16 ms and 200 KB of garbage for a payment, no method over 2.4%, and code that ran three to four times slower than in a loop.

## The designs

| | Design | Now |
|---|---|---|
| The beat | All loops and sockets take turns on a pool that naps | Deleted |
| A | A socket's thread runs the turns that its calls cause, for up to 1 or 4 ms, and shares the rest | [A patch](hand-overs-own-thread.patch) |
| B | Sockets keep their threads. All other loops share one queue, and a job wakes a thread only if none is at work or jobs have waited 1 ms | **`Crew`** |
| With either | The stages after a verdict run once for a common tick, so that banks share blocks | `Convoy`, on a busy host only |

## The method

Each run was the drill `sites reference --via messages --rate 10000` with a million accounts and no fault, on a virtual machine of 32 cores. A build with switches changed its settings every 7 s, and each row is one such span.
Cores are of all four gateway processes and all seven members. Waits are those of a typical quarter second, in ms. **Differences under about 0.7 cores are noise.** The machine is full at about 27 cores, and a span that reached that spoiled the later ones.

## A against B

| Design, and the ticks of letters and batches | Gateways | Members | Median | p99 |
|---|---|---|---|---|
| The beat of 8 ms, 24 and 96, with a profiler | 11.6 | 5.0 | 315 | 420 |
| B, 24 and 96, in two runs | 15.0, 14.9 | 5.3, 5.5 | 311, 300 | 569, 557 |
| B, 12 and 24, in two runs | 14.1, 13.9 | 7.9, 8.3 | Overloaded | |
| A for 1 ms, the same ticks | 14.1, 14.2 | 8.0, 8.2 | Overloaded | |
| A for 4 ms | 14.1, 13.9 | 7.9, 8.1 | Overloaded | |
| B with no ticks | 14.5 | 7.9 | Overloaded | |
| The beat of 4 ms or 2, 12 and 24 | 13.0 to 16.0 | 7.7 to 8.3 | Overloaded | |

**A and B were compared only on a full machine,** where both took all that there was and had the same medians, of 480 to 870 ms. So this shows no gain for A, and does not show that it has none.
We kept B because a turn may wait for RocksDB, and under A every socket thread would need a relief for that. B also leaves bare transfers on the threads that they had.

**Blocks and batches are the lever, and not threads.** Sending batches every 24 ms in place of 96 cost the members three cores, under every design.

## What each setting gains

These have B and the cheaper [XML](cost-of-xml.md), [calls](cost-of-a-call.md), [payments](fresh-payment.md), [texts](plain-chunks.md) and [feed](the-last-leg.md). Rows between two rules are of one run.

| Setting | Gateways | Members | Median | p99 |
|---|---|---|---|---|
| Ticks of 24 and 96 | 12.3 | 4.4 | 205 | 274 |
| 16 and 64 | 12.8 | 5.2 | 174 | 230 |
| The same, but a writer signs the first shard's transfers at once | 13.8 | 6.3 | 188 | 249 |
| 12 and 72 | 13.7 | 4.5 | 177 | 231 |
| --- | | | | |
| 12 and 48 | 13.9 | 6.1 | 184 | 231 |
| With [naps](hand-overs-short-naps.patch) of 2 to 4 ms on all threads | 12.5 | 5.8 | 190 | 239 |
| With those, and letters every 24 | 11.8 | 5.6 | 208 | 265 |
| --- | | | | |
| 16 and 64 | 13.5 | 5.3 | 188 | 241 |
| With naps of 4 ms on the HTTP threads alone | 12.9 | 5.5 | 188 | 244 |
| With naps on all threads | 12.2 | 5.3 | 206 | 264 |

## What was chosen

Nothing naps or waits for a common tick while the host has cores to spare. `Gathering` looks at the host's load four times a second, and only in a process that runs over 2,000 jobs a second.

| The host's cores are | Letters and pages leave | Accepted offers are signed | Threads rest |
|---|---|---|---|
| Under half busy | At once, or 4 to 5 ms after the last | At once | Never |
| Up to 70% | Every 12 ms | Every 72 ms | Never |
| Over 70% | Every 24 ms | Every 72 ms | For 3 to 6 ms, once they have run out of work |

We first left the rests out. That build collapsed whenever other tenants took two cores. These are single runs of 30 s with the leader killed, in turn, with the last step at 75%.

| Offered | With no rests | With rests |
|---|---|---|
| 10,000, the machine's first two runs | Served 7,807 | Served 9,371 |
| 12,000 | Served 9,918 | Served 11,444 |
| 10,000 | A median of 215, a worst p99 of 733, and 23.7 cores | 196, 324, and 22.0 cores |

A machine gets quicker as its memory is used, which favours the second of each pair.

## Other collectors

| The gateways' collector | Messages | Pauses, typical and longest |
|---|---|---|
| Shenandoah, which stays | Timed out in its warm-up in both runs beside these | 0.1 and 7 ms |
| G1 | 4 to 10% less CPU, and no time-out in two runs | 34 to 60, and 140 ms |
| G1 with a goal of 15 ms | Timed out | 19 to 23, and 77 ms |

G1 also paused gateways of bare transfers for 27 to 78 ms, which is more than their whole wait.

## Wrong guesses

- That the beat's naps were most of its saving. The 96 ms between batches saved as much, and at the members too.
- That trimming a quarter off the largest parts would leave room for short ticks. It paid only for the naps that went.
- That a quarter of the drill on 12 cores could stand in for it. It timed out in its warm-up, so every decision needed the whole machine.
- That naps of a few milliseconds were not worth their code. They save a tenth, and at the limit a tenth decides.
