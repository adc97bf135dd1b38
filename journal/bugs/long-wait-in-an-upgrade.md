# A bank waited 15 s in a rolling upgrade

**How it showed.** `testkit/drills/upgrade`, at 500 payments a second on eight cores, failed twice in CI: with 14.7 s from 4.0.0, and with 15.3 s from 5.0.0. Nothing of the first run survives.
In the second, the call was due while the writer's process was being replaced. It went to this build's gateway, which had started a few seconds earlier, and got `PDNG unavailable` 4.6 s after a
timeout of 2 s. That cluster had made 2,238 blocks by then. Ours made about 5,100 on eight cores and 1,600 on four, so CI's cores are worth about five of ours.

**Reproduced** on four and on five cores of a busy machine, in the same steps and with the same answers. The waits were 42 and 20 s. On eight cores those steps stayed under 2 s.

## The cause

1. *A cold gateway needs two to three times the CPU.* The manual said to give a spare half a minute before its writer is replaced, but `up` returned as soon as the spare could pay. With cores
   to spare, a cold one used 17.8 CPU-seconds in the 6 s after it took over, and 12.4 in the third 6 s. On four cores, two warm ones had carried the load with one core between them. The profile is flat.
2. *Short of CPU, it wasted what it had.* A pacs.008 returns to its socket thread several times. Each return waited for a whole round of that thread, and a round began every request that was
   ready. So calls ran out of time after their work was done. The callers sent them again to the other gateway, which was just as cold. On four cores that lasted for over a minute.

## The fix

- `up` waits until a spare that it has restarted is warm. The spare's health says so in a header. Its [rehearsal](../gateway-failover.md#the-cold-spare) now reads, decides and answers pacs.008 too.
  Only a start of gateways alone waits, so the founding of a sandbox and the restart of a host do not.
- A gateway's socket threads read four sockets and then run their tasks. What has begun ends promptly, and the rest waits unread in the order of its arrival.

In this table a gateway was pinned to one core as it took over the drill's load. The machine was busy, at load averages of 50 to 110. Each cell has two runs, unless it shows one.

| Gateway | Longest wait, s | Attempts that got 429 | `PDNG timeout` or `unavailable` |
|---|---|---|---|
| Cold, with whole rounds | 21.5, 21.3 | 5,856, 4,283 | 210, 375 |
| Cold, with short rounds | 13.0, 13.3, and later 11.7 | 1,028, 913, 1,017 | None |
| Warm, with short rounds | 1.3, 7.1 | None | None |

The 7.1 s came with offers that stayed `under_way`, which the first two rows hardly have. The whole drill on five cores waited 19.9 s in a gateway's step with short rounds alone, and 5.5 s with both changes, in
one run each. Warming up with whole rounds was not timed, nor was the pacs.008 of the rehearsal by itself.

**Tests.** `IoThreadsTest` and `WarmSpareTest` both failed without their change.

**Cost.** `up` takes about 40 s longer for a spare, and a minute at most. While a socket thread is the bottleneck, a request waits unread, and its timeout begins only when it is read.

## A second long wait in the same drill

While the only standby was replaced, offers waited 6.2 s on eight cores, and 8.2 to 9.7 s on four and five. The wait ended when the standby was current again. Members relay no letters
while they are strained, and a standby relayed none until it had caught up, although relaying needs no state. The only standby now relays as soon as it listens, which in those runs was 1 to 3.6 s
sooner. `PostTest.theOnlyStandbyRelaysBeforeItHasItsState` failed before. That the members were strained is inferred from the code, since they do not log it.

## What failed

| Tried on the cold gateway, one run each | CPU-seconds in the first, and in the third 6 s |
|---|---|
| Nothing | 17.8, 12.4 |
| The quick compiler alone | 14.2, 11.6 |
| The optimising compiler's usual thresholds | 19.8, 9.7 |
| Those, with unprofiled code while that compiler has a queue | 15.6, not read |
| The quick compiler without its profiling of calls and branches | 17.7, not comparable, since threads had ended |

We had hoped that a flag would close the gap, and then that short rounds alone would. Six shortened drills side by side on one 32-core machine, with short rounds and without, showed no clear difference.
Their commands shared one session's CPU and took up to 70 s a step, which gave the gateways time to warm up, and two thirds of them met the run's time limit.

Refusing the excess sooner would not help this drill. Its callers resend a 429 at the other gateway after 10 ms, and each refusal costs CPU.

An earlier entry guessed at the cold gateway from a run of 37.6 s, and ruled out abandoned claims, a node's quiet start and a spare's patience. It missed the waste in the socket threads.

## The drill

It ends with the longest wait's whole timeline and then a digest of at most 20 lines: which build served each attempt and how long after its start, the first warning of each kind, and who had the cores.
Its load and its limit are as they were. Its first step lasts until the old build has served the full load promptly for 3 s, since a cold 5.0.0 on busy cores needs about 25 s for that.

**Still open.** A writer that fails, or is stopped without `up`'s wait, in its spare's first minute leaves the banks with a cold gateway. So does 5.0.0 as a spare.
