# Fewer packets, wake-ups and blocks

## The problem

At 60,000/s a member took about two cores where the job needs a little over half of one, and the busiest machine sets the
worst bank's p99. A profile put over half of it in the threads that take in and send out small frames. Every bank's gateway
had its own thread, connections and timer, so thirty of them sent each member 5,000 packets a second and got as many back.
In a virtual machine a packet or a wake-up costs more than the twelve transfers that it carries.

## Each change by itself

Four members and thirty banks in five gateway processes, at 60,000/s, on twelve cores of a machine that others were loading.
Each row is one run of 7 s and adds to the row above. CPU drifts by a tenth there. And a starved ledger makes fewer blocks, so
a step that relieves it can raise the counts.

| Step | Member: cores, wake-ups/s | All gateways: cores, wake-ups/s | Packets/s | Median, ms |
|---|---|---|---|---|
| Start | 1.52, 7,340 | 2.42, 12,040 | 38,000 | 43.5 |
| Gateways share connections and a thread | 1.64, 8,660 | 1.83, 6,650 | 25,100 | 26.2 |
| `ordering` and `results` on their sockets' threads | 1.68, 7,580 | 1.95, 7,910 | 30,400 | 16.7 |
| One tick | 1.48, 6,220 | 1.65, 7,120 | 19,700 | 15.8 |
| Shenandoah's control threads wake every 10 to 20 ms (under a profiler) | 1.60, 4,650 | 1.77, 4,640 | 19,500 | 20.2 |

Then on a quiet 32-core machine, seven members, three runs in turn with release 1.0.0. The later build also has early
certificates, which add two statements from each member to each gateway.

| | Member: cores, wake-ups/s | All gateways: cores, wake-ups/s | Packets/s | Median | Worst bank's p99 |
|---|---|---|---|---|---|
| 1.0.0 | 1.86, 1.95, 1.99; 16,200 | 3.73, 3.76, 3.66; 23,000 | 150,000 | 26.4, 11.2, 10.9 | 54, 17.5, 16.7 |
| `24eb1bbb` | 1.57, 1.39, 1.38; 6,300 | 2.81, 2.56, 2.49; 6,900 | 61,500 | 10.7, 10.0, 10.0 | 20.1, 19.1, 26.3 |

The release's first run lost six cores to the host. **The aim of 0.6 of the release's CPU is missed,** at 0.71 and 0.68, and with
cores to spare the p99 is no better. On separate machines the gateways' hosts went from 2.2 cores to 1.1, and a member only from
2.4 to 2.3, of which 0.2 is the sealing of old blocks that the release does not do.

## Sharing a connection

| Option | Verdict |
|---|---|
| One key for the process | A node would have to trust a host for several banks |
| Each bank's own TLS inside one TCP connection | No change to authentication, but still a record for each bank at both ends. Not built |
| **Streams in one TLS connection. Each bank's key signs the connection's TLS key** | The same proof as in a certificate, so nothing new to trust |

The gateway that dials has no privilege afterwards. Otherwise its stop, or its key's rotation, would cut off the others. A bank's
reading allowance is shared with its other processes, so a frame whose bank has none left is charged to a neighbour: a hostile
gateway elsewhere then cannot stop an honest host. One shared fate remains. If a bank holds most of a node's buffers, a shared
connection on which it has a backlog may be the one that is closed.

A shared connection alone saves little, since six threads would each wake the socket's and be woken by it. So the loops run on
that thread too. But one gateway can fill a core, so the heaviest move to threads of their own while the loops together take
over half of it. At 1,000,000/s that happened by itself, and the p99 was the release's. The move takes up to 100 ms, and a caller
that blocks a loop holds up its neighbours for as long as it does.

**Putting `ordering` on the socket thread first broke its fairness.** Netty runs all waiting tasks before it reads again, so one
member's backlog would have kept the others' votes in their sockets, where the fair mailbox cannot see them. We found it by
reading, and a test showed it. A loop now lets the sockets in every half millisecond.

## One tick

Gateways sign when the wall clock passes a multiple of 6 ms. The leader does not use that clock. It keeps a fading histogram of
where in the tick batches arrive, and proposes at the point where they have waited least. If no point is much better than a plain
timer, it uses the timer.

| Option | Verdict |
|---|---|
| A tick of 5 ms for everyone, by the wall clock | It divides our 10 ms between sites, and would suit no other distance |
| The leader tells gateways when to sign | A new message, and the leader changes every 1.5 s |
| A block for each burst | Up to five blocks a tick |
| **The leader learns the phase** | Chosen |

In the simulator: four members in four sites, twenty banks at 1,000/s each, up to 1 ms of jitter, and certificates of COMMITs.
Each cell is blocks a second, the median and the worst bank's p99 in ms.

| One way between sites | Free timers | Gateways on a tick | And the leader follows |
|---|---|---|---|
| 8.5 ms | 248, 56.8, 68.0 | 247, 56.9, 68.0 | 166, 56.7, 66.6 |
| 10 ms | 248, 63.8, 74.5 | 247, 63.6, 75.3 | 166, 62.8, 73.1 |
| 12 ms | 247, 73.1, 86.3 | 244, 73.1, 85.1 | 166, 71.1, 81.2 |
| 10 ms, and no two clocks agree | 248, 63.8, 74.5 | 248, 63.4, 74.5 | 248, 63.4, 74.5 |
| 10 ms, 100/s a bank | 246, 59.6, 72.7 | 248, 59.0, 72.1 | 248, 59.0, 72.1 |

We had hoped for half of the two timers' 6 ms. The gain is a third of the blocks and about 1 ms.

## A million a second

On separate machines the p99 had gone from the release's 172 ms to 349. Execution is one thread, and
[speculation](speculation.md) slowed it by a third, to about 1,200,000/s here. A machine of half that speed would fall behind.
Much of it was the undo log, which each block grew from nothing. Reusing a settled block's took a block of 6,000 from 4.55 and
4.62 ms to 3.71 and 3.66, against 2.6 to 3.0 with no undo, in two pairs of `bench-ledger` runs side by side. That this was the
cause on those machines is inferred, and not yet measured there.

Four members on the quiet machine, at 1,000,000/s for 7 s:

| | A member's cores | Its execution thread | Worst bank's p99, ms |
|---|---|---|---|
| 1.0.0 | 3.16, 3.10, 3.07 | 0.45, 0.46, 0.46 | 112, 24, 32 |
| `24eb1bbb` | 3.31, 2.71, 2.76 | 0.53, 0.48, 0.47 | 39, 24, 30 |
| The same with no traps | 2.66, 3.03, 3.26 | 0.49, 0.53, 0.54 | 24, 28, 33 |

*No traps* keeps compiled code through [a first view change and swap](leader-failure-on-machines.md), which took about 30 ms off the
longest wait. The host disturbed the first run of the first two rows, and sealing took up to 0.4 core in some runs. In the quiet pairs
the flags cost about a tenth of the CPU and 3 ms of p99. A failure matters more than that, so they are set. With them, and other
changes of the same hour, a killed leader on separate machines cost a longest wait of 128 ms, where it had cost 172.

## What it costs elsewhere

Seven members on the quiet machine, one run each of 8 to 12 s. `c0923836` has no traps, and answers after three trips. Each cell is a
member's cores, all gateways' cores with the load, the median and the worst bank's p99.

| Load | 1.0.0 | `c0923836` |
|---|---|---|
| 60,000/s | 2.03, 3.80; 11.1, 17.0 | 1.56, 3.50; 10.6, 20.0 |
| The same from one gateway process | 2.15, 3.68; 11.6, 18.0 | 1.44, 2.29; 10.4, 19.7 |
| One bank has 80% | 1.98, 3.72; 12.2, 21.0 | 1.56, 3.70; 10.4, **49.1** |
| Over HTTP, while the host took four cores | 1.65, 8.22; 38.6, 109 | 1.47, 8.48; 28.9, 118 |
| 100/s | 0.69, 0.55; 8.1, 18.4 | 0.65, 0.59; 5.8, 14.6 |
| 20,000/s for a second, after each 3 s of silence | 0.54, 1.12; 13.2, 21.6 | 0.45, 0.97; 10.5, 22.9 |

The gateways gave most of their gain back between the two builds. The likely cause is the third statement of each block, and not the
flags: in two pairs of small clusters that ran side by side at 12,000/s, those cost a member 1% and a gateway 0 to 10%.
Five processes cost 1.2 cores more than one, because each checks up to 21 signatures a block. A loop that has moved away spins while
another thread checks for it. With a dominant bank there was one wait of 107 ms, whose cause is not known. With no distance and cores to
spare the p99 is 2 to 3 ms worse, probably because six banks queue for one thread.

## Tried or weighed, and left

| Idea | Result |
|---|---|
| Delayed acknowledgements (`TCP_QUICKACK` off) | We assumed a bare acknowledgement for each packet. There were 0.42, and 0.39 with it. Removed |
| FINALIZE and COMMIT ride with the next NOTARIZE, and the decision with the next sync | Would save two thirds of the packets between members, about 0.15 core by arithmetic. But each adds half a tick to reads, swaps and callers that await a COMMIT. Not built |
| A gateway's witness on a thread of its own | It takes a seventh of the shared thread here, in pieces of 1 to 2 ms and seldom up to 5. A halt would then cross threads. Not built |
| A tick of 8 ms | A quarter fewer batches and blocks for 1 ms of median, by arithmetic. It needs only `batch_tick_ms` and `batch_tick`. Not measured |

What remains is flat in a profile, apart from the signature checks.
