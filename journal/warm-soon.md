# Flags for the blackout and the minute after it

## The problem

Seven members, two standbys and two gateway processes on six cores, with 15 million accounts and 20,000/s, took 17 to 20 s to pay again after a
blackout. And a member on a shared host was still mostly unoptimised a minute later, since [we had chosen](cheap-start.md) the compilers' thresholds by the
first certificate alone: code that runs once a block needs 8 minutes or more for 50,000 calls.

## Where the time goes

CPU-seconds by thread until every bank was open again, 12 s after the start, on a busy machine. The members loaded a snapshot.

| Work | A member | A gateway | Least |
|---|---|---|---|
| The JVM, libraries and settings | 0.7 | 0.8 | |
| Loading, hashing and replay | 1.8 | | 0.3 in the SHA instructions, and about 0.2 of replay |
| The two compilers | 1.3 | 1.3 | None, in principle |
| Touching the heap, and the collector | 0.8, and up to 1.6 | 0.5 | 0.1 for the state's 350 MB |
| HTTP calls that cannot be served yet | | 2.1 | Nothing |
| TLS, polls, gossip and the rest, half of it interpreted | 2.0 | 1.9 | About 0.2 |
| **In all** | **6.6** | **6.6** | About 1 |

With 1.6 for each standby that is 63 CPU-seconds, and six cores give about 53 between the start command and the tenth second. The floor, with the JVMs' own
start, is about 18. The start-up cache is used: it gave 10,739 classes, and the other 400 to 480 were mostly lambdas and method handles. RocksDB takes 0.02.

The last rows grow with the outage. Linux gives each process an equal share, so what a member spends on being polled is taken from its loading. That is why
equal runs range from 12 to over 22 s with the machine's speed, and why a small saving can show twice.

## Each change by itself

Restarts from one saved copy of all folders, in turn, on six cores of a busy machine.

| Build | Last bank, s | A member's CPU-seconds |
|---|---|---|
| The old thresholds, and the heap touched at once | 12.9, 15.1, 13.9 | 7.6, 8.7, 8.3 |
| The heap touched after 20 s | 11.8, 10.3, 12.3 | 6.8, 6.0, 7.3 |
| And the usual thresholds, with less inlining | 13.9, 11.9, 12.3 | 7.9, 6.8, 7.3 |

All three rows have three small cuts, which were not timed apart. In the profile, a TLS certificate's dates cost every process 0.05 CPU-seconds, searching the
directory for ascending leaves 0.07, and adding the opening accounts one at a time 0.3.

## The minute after

Four members and a gateway started cold at 3,000/s on three cores, beside the other variant on three more, and again with the cores swapped. Seconds 60 to 80:

| Flags | Median, ms | Worst bank's p99, ms | A member's CPU for a block, ms |
|---|---|---|---|
| The old thresholds | 47, 64 | 141, 198 | 7.6, 8.9 |
| The usual ones, with less inlining | 25, 18 | 80, 69 | 4.5, 3.8 |

So the usual thresholds cost a blackout about a second, and halve the waits after it. We took them for all but watchers. We did not time the optimising compiler's smaller
inlining by itself when warm. In a blackout it cut that compiler's CPU from 2.5 to 2.2 s.

The warm job, 60,000/s after 45 s, ran once for both side by side, on 16 cores each of a machine whose host withheld a tenth of the CPU time. The median was 63 ms against
65, the p99 159 against 146, and a member used 95 CPU-seconds against 105. One run cannot tell the waits apart.

[The drill](release-2-figures.md#a-crowded-restart) on that machine gave 19.8 and 20.1 s, against 21.6 and 24.2 for 3.0.0. In its default layout the gateways were open after 14.2 and
20.9 s, and with the old thresholds after 19.5 s, but the host took too much CPU for a comparison. All of these runs predate the nodes' giving way to gateways on a shared host.

## What failed

These ran twice each, four clusters at a time on a 32-core virtual machine, from the genesis with 45 s of load to replay. That machine was then so slow that
no variant had all banks paying before 21 s and the trial's limit of 22 s cut most of them off, so the times are those at which the median member had its state.

| Variant | State after, s | Finding |
|---|---|---|
| None | 16.2, 20.4 | |
| `-XX:AOTCache` with method profiles | 18.9, 20.4 | Listening came 1.2 s later, and the compilers used 3.9 CPU-seconds against 2.5. The minute after was no better than with the usual thresholds |
| The same cache without its profiles | 19.4, 21.3 | Nothing over the class archive |
| The quick compiler alone | Over 22 | Loading and replay cost twice as much |
| Unprofiled code while the optimising compiler has a queue | 19.2, 17.9 | Within the noise, as are the next four |
| The serial collector | 17.5, 18.0 | |
| Two threads in each pool | 19.5, 19.8 | |
| Native SHA-256 | 18.9, 20.6 | |
| The archive mapped without relocation | 18.3, 19.4 | |
| A gateway opens its port only once it sees a quorum | 15.1, 17.0 | It saves a gateway 3.5 CPU-seconds, but the last bank still paid after about 22 s, since its HTTP code is then cold. Health checks and lookups would have waited too |

We had guessed that hashing the state twice, at loading and after the replay, was a large item. The second pass hashes only changed leaves, and took 0.09 of
the 1.1 CPU-seconds that the profiler saw in loading and replay. Leaving out the first pass can save no more than that, and a replay would then run on unchecked bytes. It was not built.

## Left

The largest items are work that grows with the outage: calls that a gateway parses and cannot serve, and what members answer while they load. A gateway could hold such calls unread.
