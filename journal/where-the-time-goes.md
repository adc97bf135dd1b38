# Where the time goes

## The question

At the brief's full size, where does a transfer's wait go, and where a message's? What does a gateway pay for each bank and block, and what for each payment?
One machine of 32 cores cannot answer: it carries neither 40 watchers nor the spares, and its processes take cores from one another, so waiting for a core cannot be told from waiting for a peer.
The smallest layout that gives every member and standby a machine has 24 of them.

## The answer

**Transfers mostly wait, and are within twice their limit. For messages the gateways' machines compute, and all others wait.**
With `7063c0e9` a message took five times its limit, and 10,000 a second did not hold once every bank had a spare. The gateways paid about 1.1 ms for a payment, and as much again that did not depend on the payments.

**`a9c2a6fd`, which has no naps, waits a quarter less and computes no less.** On five machines of gateways, 10,000 a second still do not hold.
With the spares on five more they do, at a median of 164 ms and a worst p99 of 264 while the leader dies. That is 2.3 times the limit of the wait, and 12 times that of the CPU.
[The limits of payments by message](limits-of-messages.md) says what breaks beyond that.

## The method

There were 24 shared virtual machines of 8 cores, in four sites 20 ms apart, with TLS and 15 million accounts. Seven held a member each, and seven a standby.
Five held the gateways of 30 banks, their spares and the benchmark, and five held eight watchers each. `meridian layout` placed them, and every process had its default flags.
Traffic went through tunnels that use the machines' own cores. In a probe, the fastest machine did 2.1 times the work of the slowest.

Each machine read the kernel's counters every 2 s: its CPU, disk and network, and how long each thread ran and waited for a core. `bench` timed the requests and checked every answer.
"Half, 90%, last" is over the machines of a role or over the 30 banks. With five or seven machines, the 90% is the last one. Waits are in ms.

## The first table, of `7063c0e9`

These are all the runs, in order, on one ledger. No answer was wrong.

| Load a second | Measured | Fault | Served | Median | Worst bank's p99 | Longest | Timed out or unfinished | The limit |
|---|---|---|---|---|---|---|---|---|
| 10,000 messages, after 60 s from a cold start | 60 s | None: the kill missed | 9,797 | 364 | 79,364 | 80,116 | 11,049, and 24,048 in the warm-up | 70 |
| 10,000 messages | 30 s | None | 9,173 | 340 | 37,224 | 37,994 | 22,050 | 70 |
| 5,000 messages | 40 s | Leader killed | 4,998 | 263 | 427 | 801 | 0 | 70 |
| **10,000 messages** | 60 s | Two leaders killed, 5 s apart, by our mistake | 9,126 | **350** | **66,159** | 68,846 | 52,575, and 1,670 in the warm-up | 70 |
| 1,000 messages | 35 s | None, but a profiler ran | 1,002 | 143 | 362 | 688 | 0 | 70 |
| 100 messages | 16 s | None | 100 | 119 | 167 | 186 | 0 | 70 |
| **60,000 transfers** | 60 s | Leader killed | 59,950 | **44** | **102** | 152 | 0 | 30 |

**The limit** counts one-way trips of 10 ms, and no work. A transfer takes three: to the leader, to the members, and back to the bank. A message takes seven: two for the offer, two for the verdict, and the transfer's three.
A hop inside a site is free, so a lucky payment can be quicker. The limit of the gateways' CPU is 0.2 ms for a payment, which a bare prototype took. That is 2 cores at 10,000 a second.

### The phases

| Phase | The limit | Typical | Slowest 1% | Banks' medians: half, 90%, last | Banks' p99: half, 90%, last |
|---|---|---|---|---|---|
| A transfer, at 60,000 | 30 | 44 | 78 | 42, 49, 50 | 66, 101, 102 |
| A message, at 10,000 | 70 | 350 | 61,964 | 345, 541, 31,375 | 719, 52,167, 66,159 |
| From when it is due to the offer | 20 | 98 | 4,686 | 100, 185, 197 | 406, 6,390, 6,717 |
| From the verdict to the payer's status | 50 | 161 | 389 | 172, 247, 281 | 297, 541, 553 |
| From the verdict to the payee's credit | 50 | 237 | 420 | 245, 264, 272 | 430, 453, 467 |
| The same three at 5,000 | 20, 50, 50 | 69, 129, 193 | 130, 249, 297 | | |
| At 1,000 | 20, 50, 50 | 25, 60, 117 | 86, 198, 239 | | |
| At 100 | 20, 50, 50 | 18, 52, 102 | 38, 89, 137 | | |

The phases count only payments that were paid. At 100 a second the offer and the status are at their limits, and **the credit comes 50 ms after the status,** since the payee reads it from its feed.
All that load adds is spent in the gateways: the members' stages are the same within 5 ms at every rate.

A transfer's mean of 45 ms has these parts: 4 in the bank's gateway and its caller, 15 on the trip that no member sees, 11 in the pool until a proposal names it, 3 to vote and execute, and 11 for the other members' votes.

At the start, half of the machines served after 5.6 s, 90% after 11.1 s and the last after 17.7 s. The last five were the watchers', where eight processes load the state at once.
Under 60,000 transfers, the audit of the median watchers' machine was 214 ms behind and the last one's 252, and no watcher was ever over 657 ms behind.

### What the machines did

Each cell is the median machine, and then the highest. CPU is in cores of 8. "Sending" is the tunnel's process, and is part of the two columns before it.
"Queued" is the mean number of threads that were ready and had no core. "Taken" is what other tenants took. All the rest is idle.

| | Computing | In the kernel | Sending | MB/s sent | Disk busy, % | Queued | Taken | Idle, % |
|---|---|---|---|---|---|---|---|---|
| **60,000 transfers** | | | | | | | | |
| Members | 1.6, 1.9 | 1.2, 1.4 | 0.5, 0.5 | 9, 19 | 26, 44 | 0.1, 0.6 | 0.3, 1.2 | 62 |
| Standbys | 0.6, 0.7 | 0.6, 0.9 | 0.3, 0.3 | 22, 31 | 3, 6 | 0.0, 0.2 | 0.5, 2.3 | 77 |
| Gateways, inside the benchmark | 2.9, 4.5 | 1.2, 1.8 | 0.4, 0.5 | 5, 5 | 26, 33 | 2.8, 13.1 | 0.2, 0.7 | 47 |
| Watchers | 4.7, 5.5 | 0.7, 0.9 | 0.2, 0.3 | 15, 19 | 16, 22 | 2.3, 3.6 | 0.1, 0.6 | 31 |
| **10,000 messages** | | | | | | | | |
| Members | 0.7, 0.8 | 0.9, 0.9 | 0.4, 0.4 | 3, 5 | 17, 18 | 0.0, 0.4 | 0.1, 0.3 | 79 |
| Standbys | 0.5, 0.7 | 0.9, 1.3 | 0.4, 0.5 | 16, 23 | 2, 5 | 0.0, 0.2 | 0.4, 1.5 | 77 |
| Gateways, with the benchmark | 3.9, 4.8 | 1.9, 2.2 | 0.6, 0.6 | 13, 17 | 59, 68 | 4.0, 17.3 | 0.1, 0.2 | 26 |
| Watchers | 1.3, 1.8 | 0.5, 0.6 | 0.2, 0.2 | 6, 7 | 10, 12 | 0.1, 0.2 | 0.1, 0.2 | 77 |

A member's busiest threads ran for 0.46 of the time under transfers, and 0.29 under messages. A member waits 11 ms for the next proposal, and 17, 11 and 11 for three rounds of votes. Its own disk and CPU add about 6.

### What a gateway pays for

| Messages a second | Blocks a second | Writers' cores | Spares' cores | CPU for a payment, ms | Left over for each bank and block, ms |
|---|---|---|---|---|---|
| 0 | 5 | 1.2 | 1.2 | | |
| 100 | 93 | 2.8 | 2.2 | 50 | 0.9 |
| 1,000 | 229 | 7.6 | 4.4 | 12 | 1.2 |
| 5,000 | 115 | 9.3 | 4.9 | 2.8 | 1.8 |
| 10,000, in the three runs | 104 to 111 | 12.3 to 12.8 | 5.9 to 7.1 | 2.0 to 2.1 | |

The last two rows have about as many blocks, so their difference is the cost of a payment: **1.0 to 1.2 ms.** The last column takes 1.1 ms for each payment and the idle 2.4 cores off the total, and divides the rest among blocks and banks.
It is thus a remainder, and holds all that is paid for each turn, page and sync, by the writer and its spare together.

**1,000 payments a second cost five sixths of what 5,000 do.** At that rate little gathers, so there are twice as many blocks and three times as many wake-ups of the pools' threads, 53,000 a second.
In its profile, 22% is the kernel's work of putting threads to sleep and waking them, 10% is RocksDB, 5% signatures, 4% sockets and 4% files. Half is other Java code, in which no part stands out.

### Why the last were last

**One machine had more work.** The layout keeps spares out of their writers' sites, so one machine ran two processes of spares beside its writers, and the largest bank's ran none.
Under 10,000 messages it used 7.0 cores with 17 threads queued, while the largest bank's used 3.1. Its six banks had a p99 of 30 to 66 s, and the other 24 of 560 to 741 ms. It was neither the slowest machine nor the most robbed.

Once behind, it stayed behind, and answered 429 to 64,486 calls. In a profile of its writers at the end of the second run, 26% went into reading credits again for outcomes that memory had no room for (`OwedOutcomes.refill`).
The killed leaders changed little: in the run at 5,000, the longest wait of the kill's two seconds was no longer than any other's. The 801 ms came with the swap, 6 s later.

For transfers the worst banks were on the gateways' machine that lost the most to other tenants, 0.7 cores, and next came the one with two processes of spares. On the other three, no bank's p99 was over 67 ms.

## The second table, of `a9c2a6fd`

This was another set of 24 machines, and four of its five for gateways were among the slowest. The two builds ran in turn, the newer first, each on a fresh ledger. There was time for one run of each, so small differences mean nothing.
"Wide" adds five machines, so that each process of spares has its own. No answer was wrong.

| Load a second | Build | Fault | Served | Median | Worst bank's p99 | Longest | Timed out or unfinished | Gateways' cores |
|---|---|---|---|---|---|---|---|---|
| 60,000 transfers | `7063c0e9` | Leader killed | 59,947 | 44 | 159 | 273 | 0 | 16.9, with the load |
| | `a9c2a6fd` | Leader killed | 59,932 | 45 | 132 | 228 | 0 | 15.5, with the load |
| 10,000 messages | `7063c0e9` | Leader killed | 8,586 | 398 | 79,561 | 80,143 | 78,555, and 67,547 in the warm-up | 18.7 |
| | `a9c2a6fd` | Leader killed | 9,701 | 281 | 71,762 | 75,682 | 14,976, and 24,985 in the warm-up | 19.7 |
| 5,000 messages | `7063c0e9` | None | 5,001 | 240 | 413 | 568 | 0 | 13.4 |
| | `a9c2a6fd` | Leader killed 1 s before the measured time | 4,998 | 176 | 327 | 528 | 0 | 15.5 |
| 1,000 messages | `a9c2a6fd` | None | 1,001 | 119 | 208 | 256 | 0 | 9.5 |
| 100 messages | `a9c2a6fd` | None | 100 | 97 | 131 | 147 | 0 | 4.5 |
| **10,000 messages, wide** | `a9c2a6fd` | Leader killed | 10,001 | **164** | **264** | 392 | 0 | 23.2 |
| 20,000 messages, wide | `a9c2a6fd` | Leader killed, and a profiler for 8 s | 20,004 | 260 | 686 | 1,140 | 0 | 34.5 |

### The phases

| Phase | The limit | Typical | Slowest 1% | Banks' medians: half, 90%, last | Banks' p99: half, 90%, last |
|---|---|---|---|---|---|
| A transfer, at 60,000 | 30 | 45 | 100 | 44, 53, 54 | 80, 129, 132 |
| A message, at 10,000 | 70 | 281 | 60,031 | 307, 364, 410 | 862, 6,312, 71,762 |
| From when it is due to the offer | 20 | 73 | 565 | 88, 113, 115 | 451, 5,439, 6,291 |
| From the verdict to the status | 50 | 135 | 387 | 162, 193, 215 | 367, 469, 485 |
| From the verdict to the credit | 50 | 195 | 461 | 216, 236, 246 | 422, 487, 610 |
| A message, at 10,000, wide | 70 | 164 | 239 | 168, 174, 178 | 238, 253, 264 |
| From when it is due to the offer | 20 | 32 | 65 | 32, 34, 34 | 65, 70, 71 |
| From the verdict to the status | 50 | 92 | 157 | 94, 113, 115 | 144, 183, 188 |
| From the verdict to the credit | 50 | 131 | 193 | 131, 143, 145 | 194, 209, 215 |
| The same three at 20,000, wide | 20, 50, 50 | 69, 135, 182 | 253, 272, 328 | | |
| At 5,000 | 20, 50, 50 | 38, 96, 136 | 94, 167, 210 | | |
| At 5,000, with `7063c0e9` | 20, 50, 50 | 60, 120, 179 | 118, 245, 287 | | |
| At 100 | 20, 50, 50 | 17, 51, 79 | 40, 84, 109 | | |

At 100 a second the credit now trails the status by 28 ms, where it was 50. Under load the verdict's two phases hold most of the excess: 42 ms until the status, and 39 more until the credit.

### What the machines did

| | Computing | In the kernel | Sending | MB/s sent | Disk busy, % | Queued | Taken | Idle, % |
|---|---|---|---|---|---|---|---|---|
| **60,000 transfers** | | | | | | | | |
| Members | 1.6, 1.8 | 1.2, 1.3 | 0.5, 0.6 | 13, 17 | 26, 33 | 0.2, 0.3 | 0.3, 0.7 | 61 |
| Standbys | 0.6, 0.7 | 0.6, 0.8 | 0.2, 0.3 | 22, 26 | 3, 4 | 0.0, 0.0 | 0.6, 0.9 | 79 |
| Gateways, inside the benchmark | 2.6, 3.6 | 1.1, 1.5 | 0.3, 0.4 | 5, 5 | 33, 52 | 1.0, 6.5 | 0.9, 2.1 | 44 |
| Watchers | 4.6, 5.0 | 0.7, 0.8 | 0.2, 0.3 | 15, 19 | 20, 26 | 2.8, 4.6 | 0.1, 0.9 | 30 |
| **10,000 messages** | | | | | | | | |
| Members | 0.8, 0.9 | 1.0, 1.2 | 0.4, 0.4 | 4, 6 | 19, 37 | 0.1, 0.2 | 0.6, 1.4 | 71 |
| Standbys | 0.4, 0.5 | 0.6, 0.8 | 0.3, 0.4 | 12, 20 | 2, 3 | 0.0, 0.3 | 0.2, 0.5 | 84 |
| Gateways, with the benchmark | 3.7, 4.0 | 2.0, 2.1 | 0.5, 0.6 | 15, 19 | 66, 78 | 16.0, 19.9 | 0.3, 1.3 | 25 |
| Watchers | 1.7, 1.9 | 0.6, 0.7 | 0.2, 0.2 | 6, 8 | 10, 13 | 0.2, 0.3 | 0.1, 0.5 | 69 |
| **10,000 messages, wide** | | | | | | | | |
| Members | 0.9, 1.1 | 1.1, 1.2 | 0.5, 0.5 | 3, 7 | 20, 31 | 0.1, 0.2 | 0.2, 1.6 | 74 |
| Writers, with the benchmark | 2.8, 3.6 | 1.5, 1.6 | 0.4, 0.5 | 9, 11 | 24, 32 | 2.2, 2.7 | 0.2, 0.8 | 45 |
| Spares | 1.2, 1.6 | 1.0, 1.2 | 0.4, 0.4 | 5, 6 | 15, 22 | 0.1, 0.7 | 0.4, 1.7 | 67 |

In the wide runs the gateways and watchers kept their data on each machine's larger disk, on which a sync takes fewer operations. So two things changed at once.

### What a gateway pays for

| Messages a second | Blocks a second | Writers' cores | Spares' cores | CPU for a payment, ms | Left over for each bank and block, ms |
|---|---|---|---|---|---|
| 0 | 5 | 0.9 | 0.9 | | |
| 100 | 91 | 2.7 | 1.8 | 46 | 1.0 |
| 1,000 | 211 | 6.5 | 3.0 | 9.4 | 1.0 |
| 5,000 | 149 | 10.9 | 4.6 | 3.1 | 1.9 |
| 10,000 | 134 | 12.9 | 6.6 | 2.0 | 1.7 |
| 10,000, wide | 161 | 15.4 | 7.9 | 2.3 | 2.2 |
| 20,000, wide | 142 | 19.6 | 14.9 | 1.7 | 2.5 |

The last two rows differ by 1.1 ms for a payment, as in the first table. But the writers' part of that is only 0.4, and the spares' is 0.7.
Payers turn to the spare when the writer is silent for half a second, so the spares may have taken calls at 20,000. We did not count that.
**A gateway takes the cores that it finds:** the same load took 19.7 on five machines and 23.2 on ten, since less gathers when nothing queues.

In the writers' profiles at 20,000, Java code is 52 to 61%, RocksDB 12 to 16%, sleeping and waking 9 to 10%, the collector and compilers 4 to 7%, files 4 to 7%, and sockets and signatures 3 to 4% each.

### Why the last were last

On five machines, the last banks were those of the slowest gateways' machine, which also lost 1.0 cores to other tenants and had 20 threads queued. Four of its seven banks had a p99 of 6 to 72 s.
It fell behind in the warm-up, and caught up 42 s into the measured minute. The fastest machine's banks had a median of 235 ms and a p99 of 661 at most.
In the wide run there is no tail: the last bank's p99 is 11 ms above that of the 90%. For transfers, the last banks were on the machine that lost 2.1 cores.

### What stands in the way

Half of the gateways' CPU at 10,000 a second does not grow with the payments, and a third of all of it is the spares'. The drill `sites` gives banks no spares unless it kills a writer, so it shows neither.
The rest is spread thin: no part of a profile stands out, except RocksDB.
