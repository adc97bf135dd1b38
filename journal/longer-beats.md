# The beat goes by how busy the host is

[A later design](hand-overs.md) has replaced the beat.

## The problem

With [the beat](beat.md), `sites reference --via messages --rate 10000 --fault kill` filled all 27 cores that its machine gives, and its worst p99 was 20 s. A gateway took 1.47 ms for a payment, and the goal is 0.3.
**The drill still fails,** because payments time out in its warm-up. [The runs](#what-it-gained) are below.

## What the profiles showed

Four gateway processes ran side by side on a busy machine, each with one bank that sent and received 600 payments a second, with no TLS. The shares are async-profiler's, after 130 s of load and with the first two changes below.

| Part | % of a gateway's CPU |
|---|---|
| Reading XML, on both sides | 12 |
| RocksDB's look-ups and writes | 8 |
| The mirror, of which deflating is over half and RocksDB a fifth | 6 |
| Sending on sockets | 5 |
| Checking signatures | 3 |
| All streams together, and all hash maps together | 3 each |
| The largest method of our own | 0.3 |

**So no change to a method could give a percent.** The same parts take [a tenth of that time](engine.md#the-problem) in hot loops. The likely cause is that a payment's code does not stay in a core's cache, and no counter here could show that.

The same four processes each had other flags. This is one run, and the figures are cores of the threads `pool`.

| Shenandoah | G1 | The parallel collector | Shenandoah with the JVM's usual inlining |
|---|---|---|---|
| 0.73 | 0.67 | 0.67 | 0.70, and its compiler was still twice as busy |

So the barriers cost about 9%. Shenandoah stays, since in a ramp to 10,000 a second G1's own threads took 1.0 to 1.7 cores where Shenandoah's took 0.4 to 0.6.

What was left to cut was the work that comes with time and not with payments. Gateways took 10.5 cores at 5,000 a second and 14.7 at 10,000, so about 6 of those did not depend on the rate.

## What was changed

| Change | Why | Its gain by itself |
|---|---|---|
| A call's time limit is in a wheel, `CoarseTimeouts` | `orTimeout` woke a thread when it was set, and again when it was cancelled | That thread was 2.3% of a gateway, and waking it 0.9%. Both are gone from the profile |
| A flush of the mirror ends the timer of its rows | A timer took whatever had come since, and the next row set another. So each page of the inbox left one more timer for good, until chunks held about one row | The mirror went from 7.8% to 5.7%, in two profiles with different loads |
| The hosts of a site share one delay line | Each of fourteen lines woke 2,000 times a second. On a busy machine, nine took 1.8 cores with nearly no traffic | From 1.7 cores at 5,000 a second to 0.8 at 10,000. A round trip between two sites still took 19.8 to 20.4 ms |
| The beat is 2 ms while under 30% of the host's cores are busy, 4 ms up to 60%, and 8 ms above. Letters leave every three beats, and convoys every twelve | Members pay for each block, and gateways for each page, frame and signature | See the next section |
| On the beat, pages of the inbox keep to the letters' tick, and the mirror's timer takes 30 ms and not 20 | Each page is a call, a chunk and two writes | See the next section |
| Above 60%, the beat begins at 160 calls a second, and not at 1,000 | Cold gateways below 1,000 took 7 to 8 cores, with 35 to 50 threads waiting for one | Not measured by itself |

The host's load is the sign because its values in each drill were known beforehand. The time that jobs wait in the pool would not have done: it was about half a beat, with slack and without.

## One run with many settings

One run at 10,000 a second with no fault changed its settings every 8 s. The first row has a beat of 8 ms, letters, pages and reads of the feed every 24, and convoys every 96. Each other row says how it differs from that. The figures are cores, without the compilers.

**The run was overloaded from its warm-up on, but for the two rows in bold.** So the others show only what a setting does to an overload, and differences under half a core are noise.

| Setting, in the order of the run | Gateways | Members | Standbys | Median, ms |
|---|---|---|---|---|
| The long ticks | 13.3 | 6.8 | 2.1 | 711 |
| Sockets are read only once a beat | 13.3 | 6.5 | 2.1 | 535 |
| Blocks at least 20 ms apart | 13.8 | 5.6 | 2.3 | 508 |
| A frame's receipt waits 50 ms more | 13.1 | 6.6 | 2.0 | 748 |
| A beat of 4 ms | 13.6 | 6.5 | 2.1 | 559 |
| Letters every 12 ms | 14.3 | 6.4 | 2.1 | 482 |
| Convoys every 48 ms | 13.3 | 7.2 | 2.0 | 505 |
| **The long ticks again** | 13.0 | 4.8 | 1.6 | 347 |
| **The feed on no tick** | 13.1 | 5.0 | 1.7 | 346 |
| Pages every 5 ms, after which it was overloaded again | 14.7 | 6.5 | 2.0 | 821 |
| The long ticks, four settings later | 14.2 | 6.9 | 2.2 | 672 |
| A beat of 4 ms, letters every 12 and convoys every 48 | 13.0 | 8.1 | 2.3 | 707 |
| The same with pages every 5 ms | 13.4 | 7.8 | 2.2 | 522 |
| The same with the old timers | 14.2 | 7.1 | 2.0 | 408 |

Four settings were [not taken](longer-beats-untaken.patch). Three of them changed nothing. A longer block interval saves the members a sixth, but a leader cannot tell an offer's transfer from a bare one, and would slow both.

## What it gained

These are runs of the whole drill, one after another on a 32-core AMD EPYC virtual machine whose memory had been touched first. They also have [the cheaper compiling](cold-messages.md) and the newer rule of admission, so the gain is not the beat's alone. No answer was wrong, and one view ended in each.

| Build | Served | Median | Worst p99 | Longest | Timed out | In the warm-up | Gateways' CPU, ms | All cores |
|---|---|---|---|---|---|---|---|---|
| [Before](beat.md#what-it-gained), on another machine | 10,010 | 399 | 20,611 | 74,195 | 2,248 | 120,647 | 1.47 | 27.2 |
| With all of the above, first run | 9,981 | 359 | 58,851 | 65,836 | 2,255 | 58,733 | 1.36 | 23.6 |
| Second run | 10,000 | 334 | 490 | 938 | 0 | 13,372 | 1.22 | 21.3 |

In the first run the warm-up's overload lasted for at least 15 s of the measured minute. A typical quarter second had a p99 of 477 ms in it, and of 442 in the second.

**The drill `message-cost` came out worse than [before](beat.md#what-it-gained).** Two runs gave 0.96 and 0.90 ms, 171 and 164 KB, and medians of 139 and 130 ms, against 0.71 ms, 157 KB and 111 ms.
The builds did not run in turn, and other tenants took 3.4 and 1.9 cores. The compiler now inlines less, and pages wait for a tick. Which of these it was is not known.
That drill keeps over 30% of the machine busy, so **the gain of the shortest beat has not been measured.**

## Wrong guesses

- That the collector was a third of the cost, as one short run had suggested.
- That RocksDB throws a C++ exception for each key that it lacks. Its present release does not.
- That longer ticks would save the gateways several cores. They mostly save the members.
- That reading the feed on a tick would save calls. A node already holds that question until it has a new block.

## What is left

- A payment still takes over three times its goal of CPU, and its garbage was not cut. About a quarter of that is copies of the XML on its way through letters, frames and the record.
- With convoys 96 ms apart, the p99 cannot fall much below 450 ms on this machine.
- An overload costs the members two more cores than the same load served, which helps it to last.
