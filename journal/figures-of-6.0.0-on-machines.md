# The figures of 6.0.0 on separate machines

## The question

Since [the last runs on separate machines](national-wait.md#both-deployments-under-version-5), nodes got JVM flags that inline less (`7dbf4bb7`), and gateways got a new beat and a new rule of admission.
What are the release's figures on separate machines, and did bare transfers pay for those changes at the national load? That load takes about 120 cores, so one machine cannot carry it.

## The answer

**These runs show no change in the waits of bare transfers, but members took more CPU.** A member took about 7% more at the national load, and about 20% more at the reference load.
The earlier runs were on other machines and the two builds were not run in turn, so neither the size nor the cause is certain.
Every goal for the waits is still missed. 10,000 messages a second hold, and 20,000 do not.

## The method

The build is `0f9dc87b`, under version 5 of the rules. These are all ten runs, each on a fresh ledger and with a measured minute. Every run was checked, and no answer was wrong.
The machines are shared virtual ones of 8 cores, whose traffic goes through tunnels. In a probe, the fastest of a set did 1.5 to 1.7 times the work of the slowest.

Members got the quietest machines for transfers, and gateways got them for messages. The national roles were given out again after the first run, by what other tenants had taken in it.
The fault came 0.3 s into a leader's turn. A dark member had its routes to all other machines taken away.

Waits are in ms. "A member" is the median of those that kept their seats through the minute. "Taken" is the cores that other tenants took of one machine in that minute, as the mean and the most.

## The national deployment

1,000 banks send 200,000 transfers a second over 100 million accounts, after 60 s of warm-up, on 55 machines. The three members of the leader's site go dark after 23 to 28 s.

| Run | Median | Worst bank's p99 | Longest | Wrong | Unfinished, with the warm-up | The fault ended a view | Highest p99 on the median gateway machine |
|---|---|---|---|---|---|---|---|
| First | 129 | 444 | 695 | 0 | 0 | Yes | 260 |
| Second | 129 | 271 | 473 | 0 | 0 | Yes | 204 |
| Third | 121 | 684 | 935 | 0 | 0 | Yes | 187 |

| Run | A member's cores | All gateways' cores, with the load | Taken of the founding members | Of gateways | Of standbys | Of watchers | Of the worst bank's machine |
|---|---|---|---|---|---|---|---|
| First | 3.5 | 26.5 | 0.6, 3.2 | 0.6, 3.3 | 0.5, 0.8 | 0.3, 1.9 | 3.3 |
| Second | 3.8 | 27.1 | 0.5, 2.6 | 0.5, 2.2 | 0.1, 0.3 | 0.3, 0.9 | 1.7 |
| Third | 3.6 | 28.1 | 0.4, 2.5 | 0.8, 4.1 | 0.3, 0.8 | 0.4, 1.3 | 4.1 |

The worst bank's p99 rises with what its own machine lost. The three dark members were replaced after 6.6 s in each run, and four, three and two more seats changed hands for slowness.
Views also ended with no fault of ours: one in the first run's measured minute, one in its warm-up, and two in the second run's warm-up.

Members took 3.0 to 4.0 cores and up to 11.1 GB, and a watcher 1.9 cores. The slowest watcher's audit was 3.3, 4.5 and 3.3 s behind.

## The reference deployment

30 banks send 60,000 transfers a second over 15 million accounts, after 30 s of warm-up, on 15 machines. The leader is killed after 20 to 24 s.

| Run | Median | Worst bank's p99 | Longest | Wrong | Unfinished, with the warm-up | The fault ended a view | A member's cores | All gateways' cores, with the load | Taken of the founding members | Of gateways |
|---|---|---|---|---|---|---|---|---|---|---|
| First | 42 | 111 | 166 | 0 | 0 | Yes | 1.7 | 4.9 | 0.6, 1.5 | 0.6, 2.5 |
| Second | 41 | 98 | 167 | 0 | 0 | Yes | 1.7 | 4.5 | 0.7, 1.6 | 0.5, 2.0 |
| Third | 43 | 100 | 165 | 0 | 0 | Yes | 1.7 | 4.9 | 0.7, 1.7 | 0.8, 3.1 |

In all three, the worst bank was on the one gateway machine that lost 2 to 3.1 cores. On the other four, no bank's p99 was over 63 ms.
Members took 1.4 to 1.9 cores. In the first two runs one of them was replaced for slowness in the warm-up.

## What bare transfers paid

The earlier column is of the [runs with no limp](national-wait.md#both-deployments-under-version-5), worked out again from their samples. All but the first two rows of each deployment are in cores.

| | Earlier | Now |
|---|---|---|
| National, median with a site dark | 116 to 134 | 121 to 129 |
| Worst bank's p99 | 309 to 607 | 271 to 684 |
| A member | 3.27 to 3.47 | 3.48 to 3.75 |
| Its ordering thread | 0.41 to 0.43 | 0.44 to 0.48 |
| Its execution thread | 0.34 to 0.36 | 0.37 to 0.41 |
| The 15 gateway machines in all, with their tunnels | 40.1 to 41.2 | 42.2 to 43.9 |
| Reference, median | 39 to 42 | 41 to 43 |
| Worst bank's p99 | 65 to 120 | 98 to 111 |
| A member | 1.32 to 1.46 | 1.66 to 1.75 |
| Its ordering thread | 0.34 to 0.40 | 0.43 to 0.45 |
| Its execution thread | 0.25 to 0.27 | 0.32 to 0.33 |
| The five gateway machines in all, with their tunnels | 5.7 to 6.9 | 6.2 to 6.7 |

The waits overlap, and a member's CPU does not. Code that inlines less would look like this, but so would slower machines. Only the two sets of flags in turn on the same machines could tell them apart.

We first read the gateways' 27 cores against 15 in the earlier runs as a large loss. But the earlier figure adds up only the threads that were alive at the end, and this one is of whole processes.
The machines' own totals were taken in one way both times, and they differ by 6%.

## Payments by message

This is the reference deployment with single pacs.008, after 60 s of warm-up and with 10 s to drain. The leader is killed after about 17 s.

| Offered | Served | Median | Worst bank's p99 | Longest | Wrong | Timed out | Unfinished | Timed out in the warm-up | The fault ended a view |
|---|---|---|---|---|---|---|---|---|---|
| 10,000 | 9,993 | 232 | 400 | 1,124 | 0 | 0 | 0 | 0 | Yes |
| 10,000 | 9,992 | 231 | 374 | 1,081 | 0 | 0 | 0 | 0 | Yes |
| 10,000 | 9,993 | 229 | 634 | 1,736 | 0 | 0 | 0 | 0 | Yes |
| 20,000 | 18,992 | 328 | 61,080 | 63,977 | 0 | 41,808 | 11,850 | 15,423 | Yes |

| Offered | A member's cores | All gateways' cores | Their CPU for a payment, ms | Taken of the founding members | Of gateways |
|---|---|---|---|---|---|
| 10,000 | 1.0 | 12.3 | 1.23 | 0.6, 2.5 | 0.2, 0.3 |
| 10,000 | 1.1 | 11.7 | 1.17 | 0.4, 0.8 | 0.1, 0.2 |
| 10,000 | 1.0 | 12.1 | 1.21 | 0.5, 1.0 | 0.2, 0.8 |
| 20,000 | 1.2 | 19.1 | 1.01 | 0.5, 1.1 | 0.4, 1.3 |

**In each run at 10,000, some payment waited over the 1 s that the drill `sites` allows.** The longest waits and the worst quarter seconds came with the swap, 6.2 s after the kill, and not with the kill itself.
The p99 of those quarter seconds was 864, 795 and 1,020 ms, where a typical one has about 305.

At 20,000, gateways answered 429 to 104,142 calls, and the generator was late. The banks of three gateway machines had a p99 of 1.5 s at most as payers.
The waits of 38 and 61 s were on the other two, which had lost 0.7 and 1.3 cores.
