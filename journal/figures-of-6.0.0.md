# The figures of 6.0.0, in turn with 5.0.0

The build is `12a8310d`, and later commits change no code. Release 5.0.0 is `f6ad1dec`. Each ran under its own version of the rules, and the older one went first in each pair. These are all the runs, and no answer was wrong in any.
Waits are the median, the worst bank's p99 and the longest, in ms. [Another entry](figures-of-6.0.0-on-machines.md) has the runs on separate machines.

Two virtual machines of 32 cores were used, and nothing else ran on either. The one for transfers and restarts gives unused memory back to its host. Both builds are much slower there than in earlier runs on the other kind, so compare only within a table.

## Messages

`sites reference --via messages --rate N --fault kill`, with this release's drill for both. Time-outs and unfinished payments are those of the measured minute.

| Build | Offered | Served | Waits | Timed out | Unfinished | Gateways' CPU for a payment, ms | All cores |
|---|---|---|---|---|---|---|---|
| 5.0.0, as the machine's first run | 5,000 | 3,862 | 960, **79,299**, 80,109 | 7,743 | 56,427 | 3.35 | 25.9 |
| 5.0.0 | 5,000 | 4,816 | 540, **72,876**, 76,787 | 9,075 | 1,519 | 2.96 | 27.7 |
| 5.0.0 | 5,000 | 4,647 | 563, **78,840**, 80,098 | 9,298 | 10,912 | 3.03 | 27.5 |
| 6.0.0 | 5,000 | 4,992 | 215, **349**, 1,056 | 0 | 0 | 1.57 | 16.5 |
| 6.0.0 | 5,000 | 4,997 | 233, **394**, 1,000 | 0 | 0 | 1.76 | 18.3 |
| 6.0.0 | 5,000 | 4,997 | 221, **375**, 902 | 0 | 0 | 1.67 | 17.4 |
| 6.0.0 | 10,000 | 10,019 | 320, **481**, 1,295 | 0 | 0 | 1.14 | 20.1 |
| 6.0.0 | 10,000 | 9,998 | 335, **520**, 1,008 | 0 | 0 | 1.22 | 21.2 |
| 6.0.0 | 10,000 | 9,995 | 319, **461**, 942 | 0 | 0 | 1.15 | 20.2 |

6.0.0 had no time-out and no resend in any warm-up either. It carries twice the rate at which 5.0.0 collapses.

**The aim at 10,000 was a worst p99 under 500 ms in three runs of three, and one run missed it by 20 ms.** The drill also failed three of the six runs, for a wait of over 1 s.
Each run at 10,000 followed others on its machine, whose memory had thus been used. Two runs of [a slightly earlier build](longer-beats.md#what-it-gained) had timed out in the warm-up. It is not known whether the later changes or the machine made the difference.

## Transfers

`sites reference --rate 60000 --fault kill`, with each build's own drill:

| Pair | 5.0.0 | A member's cores | Stolen cores | 6.0.0 | A member's cores | Stolen cores |
|---|---|---|---|---|---|---|
| 1 | 76, **370**, 539 | 2.11 | 1.3 | 83, **254**, 432 | 1.93 | 3.4 |
| 2 | 75, **421**, 824 | 2.19 | 0.5 | 60, **139**, 239 | 2.20 | 0.2 |
| 3 | 58, **201**, 334, where the kill ended no view | 2.27 | 0.1 | 59, **148**, 255 | 2.08 | 0.3 |

6.0.0 had the lower p99 in each pair, but the ranges overlap. Its drill also has cheaper delay lines, which leaves it about a core more on a machine that is full. So this shows that transfers are no slower, and not that they are faster.
It does not show the higher CPU of a member that the separate machines suggested.

The [baseline](baseline.md) has no such drill. So both ran `bench --rate 60000 --seconds 40` once, against seven members with 15 million accounts and no distance. The baseline gave 26, **81**, 123, and 6.0.0 gave 19, **69**, 134.

## Restarts

`blackout --rounds 1`. The figures are the seconds from the start command to the last bank's payment, and then those from the first certificate until waits were normal.

| Pair | 5.0.0 | 6.0.0 |
|---|---|---|
| 1 | **22.0**, 18.1 | **15.1**, 11.8 |
| 2 | **21.8**, 13.9 | **11.8**, 11.9 |
| 3 | **10.3**, 17.4 | **22.4**, 16.9 |

**All six miss the 10 s, and they show no gain.** On the other kind of machine, 6.0.0 [took 7.4 to 13.1 s](cold-messages.md).

## What the gains cost

| Gain | Its cost |
|---|---|
| The ledger credits a payment once | 15 MiB of a node's heap for each governor |
| The beat, which lets a busy gateway carry more | 50 ms or more for a payment by message while it is on |
| The record of payments | 9 to 20% of a gateway's CPU for messages, and 460 to 630 bytes for each row |
| Statements with texts | About 50 µs of CPU for each entry |
| Cheaper compiling, and a heap that is touched first | A first start on a new virtual machine took 21 s in place of 7. Members may take [7 to 20% more CPU](figures-of-6.0.0-on-machines.md#what-bare-transfers-paid) |

The drill `message-cost` had [come out worse](longer-beats.md#what-it-gained) after the last changes, in runs that were not in turn. Side by side on one crowded machine at 2,000 a second, the build before them took 1.86 ms and the one after 1.20.
In a second such pair, the new inlining took 1.56 ms and the old 1.60. All four runs were overloaded, so they only fail to confirm that loss.

## Lines

These are the modules' `src/main` and the TypeScript client's sources, without the test kit.

| | Added | Deleted |
|---|---|---|
| The product | 42,443 | 10,584 |
| Of that, the module `gateway` | 30,959 | 7,556 |

**The product grew from 145,000 lines to 177,000.** The old engine is gone, but the queue, the mirror, the record and the store are new. The path of messages is faster than it was, and not smaller.
