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

## What it all gained

`sites reference --via messages --rate 10000 --fault kill` ran with `7063c0e9` and `c1f568b0` in turn, on one virtual machine of 32 cores. No answer was wrong. Waits are the median, the worst bank's p99 and the longest.
The machine's first pair, which measured only 20 s, collapsed with both builds and is left out. A first run on unused memory has done so with nearly every build.

| Pair | Build | Waits | Timed out, with the warm-up | Gateways' CPU, ms | Stolen cores | The drill |
|---|---|---|---|---|---|---|
| 1 | Before | 357, 1,106, 1,904 | 14,270 | 1.38 | 0.0 | Failed |
| | After | 474, **74,121**, 78,161 | **134,770,** and 39,130 unfinished | 1.56 | **2.5** | **Failed** |
| 2 | Before | 342, 579, 1,008 | 4,076 | 1.25 | 0.0 | Failed |
| | After | 214, 369, 640 | 0 | 1.23 | 0.0 | Passed |
| 3 | Before | 338, 514, 1,281 | 0 | 1.22 | 0.0 | Failed |
| | After | 213, 326, 485 | 0 | 1.23 | 0.0 | Passed |

**Waits fell by over a third, and the CPU did not fall.** The aim was three runs of three with a worst p99 under 300 ms. Two held, 26 and 69 ms above that, and one collapsed while other tenants took 2.5 cores.
The drill fills its machine to the last step of `Gathering`, so these figures include the rests. The goals of 0.4 ms and a median of 140 ms are missed by three times and by half.

Bare transfers are no slower. `sites reference --rate 60000 --accounts 1000000 --seconds 25 --fault kill` had a median of 43 ms in all six runs in turn, and a worst p99 of 84, 64 and 67 ms before and 71, 59 and 61 after.
That was `d5608398`, which lacks only a fix of the store's start.

## What stands in the way

| Obstacle | The measurement | A next step |
|---|---|---|
| The cost is spread thin | XML is 16% of a gateway, RocksDB 14%, HTTP 10% and sleeping and waking about 8%. Cutting a quarter off the first gave 5% | Far fewer objects and stages for a payment, which takes a new engine |
| Each block costs every bank and member | [1 to 2.5 ms for each bank and block](where-the-time-goes.md#what-a-gateway-pays-for), and three cores of members between convoys of 96 ms and 24 | A leader that makes one block of a convoy. Members judge it by its interval, so that needs a model |
| Spares | A third of the gateways' CPU at full size, which this drill does not show | A spare that nobody polls need not be a full payee |
| A swap throws compiled code away | For about a second the compilers take 2 to 3 more cores, and the p99 is 400 to 570 ms. That sets the worst bank's p99 | Have gateways keep the rare branches of the few methods that a swap touches |
| There is no slack | The drill takes 21 of the 27 cores that its machine gives, and an overload in the warm-up lasts for a minute | Refused payments come back too late to pay: see [the limits](limits-of-messages.md) |
| The credit trails the status | By 43 ms at the median, of which 20 are two more trips of votes | [The last leg](the-last-leg.md) |
