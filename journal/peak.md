# What gives way at a peak

## The problem

Early certificates, sealing and the compiler's flags each bought something at 60,000 transfers/s, and together cost
capacity. Seven 8-core machines in four sites, offered 1,300,000/s, one run for each row:

| | Certified/s | Median, ms | Worst bank's p99 | Members that dropped out |
|---|---|---|---|---|
| Release 1.0.0 | all | 90 | 175 | One, late in the run |
| Before this work, with two members under a profiler | 1,086,000 | 130 | 8,471 | Two |
| The same with no profiler | all | 108 | 212 | Two |
| The same with `target_delay` at 60 ms | all | 91 | 499 | Two |

No machine was out of cores. The logs and the threads' times gave three causes.

1. The execution thread was 63 to 77% busy, not counting its waits for the threads that hash. So a hiccup took long to work off.
2. A member that trailed by 150 ms then [stood aside](overload.md), and never returned. Catching up draws on one source, a
   message of 4 MiB for each round trip and 100 MiB/s at most, and supplied 60 to 80% of the ledger's rate. Such a member's
   execution thread was 22 to 35% busy while it fell further behind and fetched the state again and again.
3. Sealing took 0.3 to 0.4 cores, and was far from keeping up.

With two members aside, every hiccup of the other five is the quorum's. The second row held its rate for eight seconds, and
broke down at about the moment when the profiler was attached to two of those five.

## Where the thread's time went

The ledger alone: 15 million accounts, blocks of 12,000 that lie 9 ms apart, a member's collector and six cores. Each figure is the
median of nine spells of 64 blocks, and spells with and without undo alternate in one process. The first figure in a cell is from
cores that were set aside, and the second from an overloaded machine. Runs of one build differ by up to a tenth.

| ns for each transfer | The execution thread | All threads |
|---|---|---|
| Release 1.0.0 | 451, 484 | 1,254, 1,347 |
| Now, with no undo and the compiler's usual flags | 399, 496 | 1,129, 1,376 |
| With undo | 537, 624 | 1,389, 1,662 |
| With undo and a member's flags: a member before this work | 676, 659 | 1,727, 1,701 |
| **With those flags and no undo: a member at a peak** | 500, 519 | 1,325, 1,402 |
| The same without vector hashing | 697 (second only) | 2,443 |

So undo costs that thread 26 to 35%, and the flags 5 to 25%. The flags stay, since they shorten the longest wait by 40 ms.

## The principle

Speculation, sealing and standing aside all assume spare capacity. So a node knows one more thing, whether the ledger is at a
peak, and each of the three gives way to that.

| At a peak | Gain by itself | Price |
|---|---|---|
| A member does not speculate | 21 to 26% of the execution thread, and 18 to 23% of execution's CPU | No early answers. They came 7 ms sooner in the second row above |
| A member does not seal, while its log is smaller than the free space | 0.3 to 0.4 cores, as the threads' times show. Not timed alone | The log grows by 83 bytes a transfer until the peak ends |
| A member stands aside only when 2 s behind | In the simulator, one whose execution stalls for 400 ms keeps voting. Not timed alone | One that is really too slow takes live traffic for longer |

The old rule, to pass over a block that is already final, shed undo only once a member was two trips behind. It thus kept slow
members at the edge, with nothing in hand.

| How to tell a peak | Why not |
|---|---|
| A block's size | The block after a failed leader is large too, and that is when an early answer is worth most. Not built |
| How busy the execution thread is | It takes a third of a core at 60,000/s, and more when cold. Not built |
| Bytes by the node's own clock | Built. A member took a stall of its own execution for a lull, and stood aside: `PeakLoadTest` showed it |
| **Bytes by ledger time** | Chosen. The rate of 500,000/s is a judgement: far above the bursts that banks send, and under half the limit |

## Tried and left

| Idea | Result |
|---|---|
| A root at every 32nd height instead of every eighth, beside the one for each 50 ms | 1,272 and 1,363 ns against 1,307 and 1,467. Within the noise, and a change of the rules |
| Storing the sixteen hashes with vector shuffles | A profile gave the plain loop 8% under a member's flags. But a node took 75 and 79 ns against 71 and 78, so those samples were waits for memory |
| No bounds checks in the Vector API | 1,675 ns against 1,727, within the noise |
| A wider window (`target_delay` of 60 ms) | The last row of the first table |
| A low priority for the sealing thread | Not built. A starved thread would hold up every pause of the JVM |
| Sealing evenly, or each member at its own time | Not built. At 60,000/s on separate machines, the usual worst p99 of a quarter-second was 51 ms in the last ten seconds of a run, beside sealing, and 54 in the first ten, before it began |
| Several requests in flight while catching up | Not built. So a member that is restarted above about 1,000,000/s still cannot return until the rate falls |

## Vector hashing stays, without its race

Without it execution takes three quarters more CPU, which is 1.3 cores at 1,300,000/s, and its thread a third more. A node now
warms the code up once, checks each hash of the warm-up against the JDK's, and uses it for good when 100 rounds have taken a time that only
compiled code achieves. Under three sets of flags on a busy machine that took 1.8, 3.1 and 7.8 s, against the race's 2.3, 2.3 and 14.8.

The race would have fallen back to the JDK had the JVM thrown the compiled code away. So the warm-up takes every branch. Two runs
of small blocks, with traps allowed, showed no such loss in the compiler's log.
