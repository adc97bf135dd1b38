# The national wait

## The questions

The national deployment takes about 120 cores, so it does not fit one machine of 32. And other tenants make a member limp only on separate machines. Only those can say:

1. Where does a real member's time go at 200,000/s from 1,000 banks? Is the ordering thread the limit, as the simulator's fit suggests?
2. What does each of these gain by itself: a least interval between blocks that follows the round trip, less work for each batch and bank on the ordering thread, and whatever the trace shows?
3. What ended a second view in the run of 418 ms, and what makes the spike at each swap?
4. What are the waits of both deployments under version 5 of the rules, with members that limp and without?
5. Do payments by message hold 10,000 and 20,000 a second on 15 machines of 8 cores? On one machine of 32 the members, gateways and generator do not fit together.

## What the machines could tell

They were virtual machines of 8 cores, in three sets. Other tenants took far more than [before](national-on-machines.md): in a minute, up to 4.8 cores of one, and a
machine that was quiet in a probe was often the worst five minutes later. **So no pair of runs here can rank two builds by their waits.** CPU time, counts and logs can, and
the decisions rest on those. No answer was wrong or missing in any run that was checked.

## The trace

Sampled on eight members at 200,000/s, before any change. A member took 3.5 cores.

| Thread | Cores | Largest parts |
|---|---|---|
| Ordering, with its sockets | 0.55 | Sockets and TLS 20%, votes' signatures 20%, following an executed block 17%, admitting batches 9%, claims and timing 8% |
| Execution | 0.39, and busy for 50 to 70% of the time, since it waits for helpers | Applying 40%, sealing and hashing 36% |
| Reading batches | 0.9 to 1.1, on three threads or more | Signatures 70% |

So ordering is not the limit on average, and work for each batch and bank is about a third of it. The trace showed three other things.

- **A far leader made 140 to 190 blocks a second, and a central one about 80.** The pace allows a leader two and a half of its own round trips, so a far one sees no delay. Ordering and execution were 65 to 85% busy in its turns.
- **A standby followed a member chosen by its number,** up to 65 ms away, with one request in flight. Those in the outer sites were 120 to 230 ms behind. A node that is 150 ms behind stands aside, and then follows in the same way, so one in site e stayed aside for 14 s.
- **Turns came in chains,** of three or four leaders with a block or two each. They began after a swap.

## Each change by itself

CPU is the median seated member's, in cores, in the first seconds of one run on the same machines, with 15 million accounts. The last column is of 35 s with a site dark.

| Change | Blocks a second | Ordering | Execution | All | Median, worst p99, longest |
|---|---|---|---|---|---|
| None, twice | 96, 100 | 0.54, 0.53 | 0.33, 0.33 | 3.51, 3.54 | Lost; 141, 309, 556 |
| At least 12 ms between blocks | 73 | 0.52 | 0.33 | 3.44 | Lost |
| **At least 18 ms** | 51 | 0.45 | 0.28 | 3.15 | 142, 566, 842 |
| **Less work for each bank and batch** | 100 | 0.47 | 0.33 | 3.37 | Lost |
| **Following a neighbour,** with 16 ms | 53 | 0.45 | 0.29 | 3.35 | 151, 953, 1,280 |

Three results were lost because our script stopped the benchmark during its check. In the two worst runs, the worst bank's machine had lost 2.2 and 4.3 cores.
With 100 million accounts and no fault, the unchanged build gave 116, 1,329 and 1,899, and 18 ms gave 112, 290 and 474. Three-trip answers rose from 24 to 45% there.
On another set of machines the unchanged build gave 167, 455 and 728, and all changes together **220, 680 and 918**, with the fault that is described below.

**The interval** rises from 4 ms at a quorum's round trip of 20 ms to 18 ms at 30, and only with more than 64 banks. It adds up to 7 ms to the mean wait in the pool. In the census of 1,000 banks and
13 members, blocks fell from 244 to 80 a second.

**The work for each bank** was cut rather than moved. The heads are found once for a block, on execution's thread. Unchanged banks are told by identity, and queues and counts are found by index.
A pool on a thread of its own was not built: admitting is 9% of a thread that is under half busy, and every proposal and vote would wait for a hand-over.

**Following a neighbour** brought the standbys in sites d and a to 57 ms behind, from 158 to 227 and from 48 to 274. Three others were still 75 to 132 behind, and in a noisier run two were 149 and 212. So the gain is not shown for every standby, and most newcomers still stand aside for a second.
Its first version tried each member of a dark site in turn, and was level again only after 2.9 s in the simulator. It now turns to another site, and takes 0.9 s.

## The longer interval switched the judge off

With 18 ms, swaps for slowness fell from five a run to one at most, and we took that for a gain. But the judge excuses every member while blocks exceed 128 KiB, which it takes for a burst, and
18 ms of this load are more. In the first full run two members that had lost 3 to 4 cores kept their seats for half a minute. When a site then went dark the quorum needed one of them: **138, 1,891 and 2,100 ms.**
The bound now grows with the interval (`MemberWatchTest`). The simulator's tests of limping have few banks and small blocks, so none had shown it.

## The second view change

The logs of the run of 418 ms are gone. But `out_of_turn` ended a view in four of these runs too, and the logs and the simulator show four ways in which an honest leader earns it after a swap.

| Cause | Seen | Now |
|---|---|---|
| A dark site's swap comes 6.4 s after its view change, which is four turns. So the leader has often just handed over, in a block that is void, and begins the epoch with 1.6 s used | Simulated, in 3 of 16 runs with late first votes | An epoch's first leader gets 200 ms more |
| A newcomer judges a handover before it has heard whom the members skip. Three newcomers are three of the five doubts that end a view | Simulated | No handover is judged in a member's first 300 ms, or once a later block is executed |
| A leader's clock ran until the *last* handover of a chain was final. That also delayed the clearing of accounts, which bred the next chain | Real, 6 s after a swap | Each clock stops with its own last block |
| A new epoch forgets who led last, so the turn goes to members whose time is used up. Each hands over at once, and one that had overshot by 200 ms is then overdrawn | Real, 0.9 s after a swap, with the three cures in place | **Open** |

The first two fit the old run, whose newcomers were late. `DistantSwapTest` and `StolenTurnsTest` fail without the cures. A liar gains 200 ms and one free choice of successor in an epoch that it begins.
For the last, members could skip whoever has used its time up, which would carry the rule of the last f leaders across epochs. That is not built. Forgiving the overshoot was rejected on paper,
since liars could then win time with every epoch.

## The spike at a swap

The median of a quarter second rises by 40 to 110 ms, for half a second. In a trace at a dark site's swap, blocks fell from about 55 to 30 a second for the epoch's [three trips](change-of-epoch.md#the-floor),
and batches waited in the pool for 62 to 76 ms in place of 30 to 45. The first block brings all of that, so executing it took 13 to 38 ms in place of 5 to 10. Newcomers then voted 50 to 200 ms late for
half a second or more, with code that had never been hot, so answers took four trips. None of this is cured. On these machines every run had several swaps for slowness, and each has such a spike.

## Both deployments under version 5

With a site dark, the national medians were 134, 127 and 116 ms, and the longest waits 604, 882 and 523. With limps the medians were 138, 122 and 122, and the longest waits 628, 366 and 669. "Limp" stops two members by signals, as the drill `sites` does, from the first second. The fault comes after about 22 s. Each run has a fresh ledger.
These are the cores that other tenants took of one machine in the measured minute, as the mean and the most.

| Run, in order | Worst p99 | Of the founding members | Of gateways | Of standbys | The worst bank's machine | Highest p99 on the median gateway machine | Longest audit lag, s |
|---|---|---|---|---|---|---|---|
| National | 312 | 0.7, 2.2 | 0.7, 2.3 | 1.4, 2.7 | 1.8 | 206 | 19 |
| National, limp | 515 | 0.7, 3.1 | 0.9, 1.8 | 1.4, 2.1 | 1.2 | 485 | 43 |
| National | 607 | 0.8, 2.0 | 0.8, 3.4 | 1.1, 3.2 | 3.4 | 218 | 26 |
| National, limp | 235 | 0.5, 1.5 | 0.7, 1.9 | 0.7, 1.3 | 0.3 | 221 | 20 |
| National, in which no site of three came to lead, so none was struck | 202 | 0.4, 1.2 | 0.7, 1.6 | 1.0, 2.1 | 1.1 | 183 | 8 |
| National, limp | 393 | 0.4, 1.2 | 0.6, 1.6 | 0.7, 1.1 | 1.6 | 200 | 14 |
| National | 309 | 0.7, 3.4 | 0.6, 2.0 | 1.1, 1.7 | 1.7 | 199 | 14 |

In the run of 515, waits stood at 400 to 600 ms for two seconds, between a swap for slowness and the dark site's. Four to seven seats changed hands for slowness or absence in each run's two minutes.
In the second and third with limps, one of the two had already lost its seat in the warm-up. A run with limps on the build whose judge was off gave 131, 316 and 534, with only two members cut off.

| Reference, in order | Median, worst p99, longest | Taken of members | Of gateways |
|---|---|---|---|
| Limp | 41, 90, 173 | 0.5, 1.5 | 0.8, 1.2 |
| After these changes | 39, 65, 132 | 0.4, 1.2 | 0.4, 0.7 |
| Before them | 44, 121, 162 | 0.5, 1.6 | 1.3, 4.6 |
| Limp | 42, 105, 165 | 0.5, 1.3 | 1.2, 2.9 |
| After | 42, 120, 214 | 0.9, 2.4 | 0.8, 1.9 |
| Before | 43, 241, 361 | 0.6, 1.1 | 1.1, 1.7 |
| Limp | 41, 88, 150 | 0.9, 1.9 | 0.6, 1.1 |
| After, on `1ffc194b` | 41, 106, 149 | 0.7, 2.2 | 0.7, 1.6 |
| Before | 42, 110, 200 | 0.7, 2.3 | 0.7, 1.5 |

So nothing shows that the reference deployment is slower, and the noise is too great to show that it is quicker. A first pair was lost to the script. Both members that limped were replaced within 9.2 s in all three runs.

## Payments by message on the same machines

The reference deployment has 15 machines, of which five have a gateway process and its part of `bench`. The leader is killed. Each row is one run, with no wrong answer. The generator was late in all four.

| Build | A second | Median, worst p99, longest | Timed out or unfinished | Gateways' cores | Most taken of a gateway's machine |
|---|---|---|---|---|---|
| `9262fa85` | 10,000 | 186, 3,179, 4,566 | 0 | 18.7 | 2.4 |
| `9262fa85` | 20,000 | 946, 80,478, 81,186 | 369,649 | 20.9 | 2.5 |
| `1ffc194b`, with the gateways' pool | 10,000 | 243, 2,085, 3,005 | 0 | 11.1 | 2.6 |
| `1ffc194b` | 20,000 | 481, 64,750, 68,809 | 109,380 | 21.2 | 1.5 |

At 20,000 both collapse in the warm-up, though no gateway takes over 4.6 of its 8 cores, and no thread over half of one. Most troubles of the later build are `too_many_offers` and `too_late_to_ask`.
In those two runs, 1,958 and 162 payments were rejected whose payees had not heard so by the end.
