# What a watcher costs

## The problem

At 60,000 transfers/s a watcher took about one core, so the 54 nodes could not share a 32-core machine: the worst bank's
p99 was 3 s, and the audit fell a minute behind. The guess was waste in the evidence lane. A `perf` profile, on that
machine with only 12 watchers, said otherwise. In percent of a core, with 5,000 batches a second:

| | Watcher | Standby | Member |
|---|---|---|---|
| Signatures | 25 | 5 | 61 |
| Execution and roots | 29 | 27 | 38 |
| The optimising compiler, a minute after the start | 7 | 8 | 14 |
| The evidence lane | 1 | 1 | 2 |
| All | 74 | 58 | 206 |

So nearly all of it is the work that an audit consists of, and what could be saved was the price of a signature, or their
number.

## Cheaper signatures

Nearly all signatures come from 37 keys. With a table of each key's multiples, a check takes 63 point additions and no
doubling, and tests exactly the same equation. Two versions were built, and timed in turn with the library on a busy
machine:

| Verifier | Best | Typical |
|---|---|---|
| The native library | 29 µs | 30 to 35 µs |
| Tables, on BouncyCastle's field arithmetic | 20 µs | 26 to 32 µs |
| Tables, on our own field arithmetic in eight vector lanes | 11 µs | 11 to 14 µs |

The second gains too little. The third agreed with the library on 16,000 random signatures, on every one-bit change of
one, and on the edge cases where libraries disagree. It would save a watcher about 0.15 of a core. **It was not kept.** A
rare carry bug in home-made curve arithmetic is a forged payment or a split between replicas, random tests do not find
such bugs, and it needs 512-bit vectors, which not all of our machines have.

Two more ways were not built. Checking many signatures in one equation needs the rule with the cofactor, which the
library does not apply. Checking only each bank's newest batch would show that the bank stands behind the whole chain,
but not that members checked each signature, and that is what a watcher is for.

## Fewer signatures and wake-ups

- A gateway signed a batch every 6 ms however slow the ledger was. It now stretches that to half the median delay, up to
  18 ms. The first version measured the delay from the quickest batch ever, so a farther leader looked like overload for
  good; a test caught that, and the baseline now rises. The median moves by fixed small steps, so a change of leader does not disturb it.
- Watchers get their blocks every 100 ms, not every 25.
- A node that looks for a source tries many watchers, and each such connection was kept and pinged for good, so their
  number tended to the square of the nodes. Unused ones are now closed.

With these and the [vector hashing](state-tree.md), a watcher profiled at 37, a standby at 32 and a member at 97. That
was on an overloaded machine with 512-bit vectors, with batches and blocks held to 12 ms or more.

## Memory

After five minutes on separate machines, watchers had reached 780 to 950 MB, and two that then caught up after a pause
reached 1,030 and 1,045 MB, although the state takes 330. The serial collector lets old garbage fill the largest heap allowed
before it collects. A smaller limit would leave no room for new accounts, so a watcher now asks for a full collection
after each 48 MB of growth, within a twentieth of its time. Those take 70 to 130 ms.

## Forty watchers beside the core

With all of the above, the 32-core Zen 3 machine still had a p99 of 269 ms, and its audits ran at under half speed. Those
are two problems: members waited for the CPU, and there was too little of it.

### Less work

A new profile, on a busy Zen 5 held to 256-bit vectors, gave a watcher 0.64 of a core: 0.22 for signatures, about as much
for hashing, and 0.06 for the optimising compiler.

| Option | Result |
|---|---|
| Check the accounts' root once for many blocks | Not built. A quorum could certify one wrong root between two right ones, and prove false balances with it. The results root would not show that, so there would be no mismatch to narrow down |
| Check only each bank's newest signature | Not built, as above |
| Eight lanes of AVX2 for SHA-256 | 48 ns a block before any transposing, against 40 with the SHA instructions. Not kept |
| One call to the digest for each node, not two | 160 ns became 145. Kept |
| **Gateways sign together, on a 20 ms tick of the wall clock** | 1,500 batches a second in place of up to 5,000. A watcher's signatures fell from 0.22 of a core to 0.09, and by arithmetic a transfer waits 7 ms longer. Kept for crowded machines |
| The leader waits one interval for the rest of such a burst | One block to a tick in the simulator. Real runs still made 50 to 90 a second, against about 100, probably because a burst outlasts the interval. Kept |

The tick is a setting, because the gateways cannot find it out. They stretch their interval when the ledger is slow, but
watchers give way to the members, so the ledger is quick exactly when the audit starves.

Six watchers with different compiler flags then followed the same 60,000 transfers/s. These are CPU-seconds, from one run
on the busy machine:

| Flags | Under the whole load | The optimising compiler's part | The last 20 s |
|---|---|---|---|
| The JVM's own | 44.7 | 7.5 | 9.5 |
| Optimise only hashing | 40.3 | 0.2 | 9.9 |
| Only hashing and the ledger | 38.7 | 1.8 | 8.8 |
| Inline less | 38.1 | 2.7 | 8.8 |
| The last two together | 34.8 | 0.8 | 9.1 |
| **Optimise only at about ten times the usual counts** | 33.3 | 1.6 | 7.9 |

### Who waits

With the tick, at `40c2970`, one run each on the Zen 3 machine:

| Watchers run | Worst bank's p99 | Idle cores |
|---|---|---|
| At a niceness of 12. This run lost 0.7 cores to other tenants | 124 ms | 1.0 |
| In the idle scheduling class, at 19 | 52 ms | 2.7 |
| **The same, and kept off ten cores** | 47 ms | 3.8 |

A niceness decides shares, but a transfer passes through many threads, and each may wait for a watcher's time slice. The
product keeps watchers off a quarter of the cores. Three more runs, which were to compare variants of that, lost five to
eight cores to other tenants, had a p99 of 286 to 846 ms, and decided nothing.

We had rejected the idle class once, after trying it with no tick on a machine that lost 12% of its time. Its price is the
same as then: cores that stay idle while audits lag. On that processor they would lag anyway. Watchers got 0.32 to 0.36 of
a core and audited at half to two thirds of the pace, so forty need well over 20 cores, and the rest take 14. On the Zen 5
they need 0.35 each, and fit. [Another entry](early-drill-figures.md#all-nodes-on-one-machine) has the runs.

In the first run on each machine, members and standbys peaked near 2 GB each, which is what passes 48 GB. Three runs at
`f49c4eb` on the Zen 3 had `-XX:+UnlockExperimentalVMOptions -XX:G1ExpandByPercentOfAvailable=3`, so that G1 grows in small
steps. They took 42.1, 41.3 and 40.4 GB, with a p99 of 64 ms (the first run, which lost a core to other tenants), 50.3 and
48.1. It became the default after runs in turn on one Zen 3, three each:

| Build | Worst bank's p99, ms | Memory, GB | Audit lag at the end, s |
|---|---|---|---|
| `c079423` | 56, 45, 47 | 51.5, 43.2, 43.9 | 50, 26, 17 |
| `b2e846a`, with small steps | 47, 44, 48 | 41.0, 40.9, 40.8 | 36, 22, 31 |
| The same on another machine, losing 5.5, 0.4 and 0.4 cores | 132, 55, 50 | 41.4, 40.4, 40.6 | 64, 47, 43 |
| In turn with it, `396ae54`, whose gateways use G1, losing 1.4, 0 and 0 | 64, 46, 47 | 40.0, 40.7, 40.8 | 54, 33, 35 |

The last two rows show only that G1 in the gateways costs this case nothing that we could see.

Not tried: a standby hashes the state after each round of blocks, which is a third of its CPU, though it need do so only
for a read.

## 200 watchers

The first run, with 25 to a machine at only 2,000 transfers/s, lagged 26 s. There were three causes.

**A watcher's cost hardly falls with the rate.** At 2,000/s nearly every transfer has its own batch, and there are as many
blocks as ever. And 25 processes on eight cores counted as starved, so they ran without the optimising compiler, and hence
without the SHA instructions: a third of their CPU went to SHA-256 in plain Java. On a fast machine 25 such watchers took
0.19 of a core each and kept up. Held to four of its cores, they were 21 s behind within a minute.

**A watcher that lagged asked every node for a better source.** In that same run the machine's sockets rose from 849 to
3,211. A watcher that is being fed now asks only ten neighbours.

**Lag fed itself.** With both of those fixed, and ten to a machine at 60,000/s, warm watchers stayed within 1.1 s. But
cold ones fell 49 s behind, and a pause of 6 s grew into a lag of 17 to 29 s, in which fetching and decoding took as much
CPU as the audit. The code showed two reasons:

- A request is repeated after a second without an answer, and any answer led to the next request. So after one repeat,
  every later block came twice for as long as the node was behind. That held for standbys and members too.
- A node that was far behind took only a source that was halfway to the tip, and kept it only at three times the
  ledger's pace. When all watchers lag, that leaves the standbys and members, which have 35 places for guests.

| The worst lag on each of twenty machines | Before | After |
|---|---|---|
| Cold, a minute or more into the load | 43 to 49 s | 6 to 17 s |
| Warm, 40 s after the pause | 16 to 28 s, and mostly rising | 1.6 to 14 s, and mostly falling |

What remains looks like plain shortage: the machines are full while they catch up, and most of that is now auditing.

Blocks did not slow: 229 a second with 200 current watchers, 233 with them paused, and 206 to 212 in the storms. The first
run's fall to 84 was not reproduced. There the members shared machines with the standbys that the storm fell on, and a
leader spaces its blocks out when they are slow to be certified, which would explain it.

The four-core members changed leader about twenty times in the eight minutes before the last fix, and six times in the
three after it, start-up included. We did not find out why.

## A thousand banks at 200,000/s

The guess was that execution would pass a core, at 7.7 µs a transfer. A harness ran the production classes on blocks of 999 banks
with the national shares, and 100 million accounts drawn evenly. These are cores, by thread CPU time on a busy machine, without vector hashing:

| A block every | Batches a second | Their signatures | The execution thread | Its helpers | Decoding | MB/s |
|---|---|---|---|---|---|---|
| 4 ms | 22,300 | 1.02 | 0.52 | 0.51 | 0.08 | 17 |
| 6 ms, three runs | 19,200 | 1.18, 0.81, 0.84 | 0.47, 0.37, 0.39 | 0.36, 0.35, 0.34 | 0.10, 0.07, 0.07 | 16 |
| 12 ms | 15,400 | 0.68 | 0.32 | 0.30 | 0.06 | 15 |

The guess was wrong: blocks of this size already share their hashing out, and several share a root. Signatures were nearest to a
core. They were spread by bytes, a core for each whole 512 KiB of a round, so any round under 1 MiB stayed on the thread that also decodes.
They are now spread over all cores from 256 signatures on. That change was not timed by itself.

`testkit/drills/watcher-load --skew 0` then ran four members, 1,000 banks and 100 million accounts on a quiet 32-core AMD EPYC.
**That cluster did not carry the 200,000/s that were offered:** 94,000/s were certified, in 79 blocks a second, and the benchmark could not check the
balances afterwards. A watcher on four cores used 2.1 and 10.3 GB: 0.97 on the shared helpers, 0.39 on execution, 0.18 on fetching and 0.14 on
snapshots. It lagged 0.4 s at most, and proved a cheat in 0.9 s. A run with two watchers was stopped after 190 s, and its figures were lost.

We had blamed the saturated machine, but the benchmark's own process had run out of its 20,000 open files. A second run of that build
sat at the limit and certified 83,000/s. With small banks keeping fewer files, the same drill used 12,700 and certified 199,000/s. The watcher then
used 3.1 of its four cores and 10.5 GB, lagged 1.2 s at most, and proved a cheat in 0.2 s. On machines of their own, with the usual skew of
accounts, two watchers took 1.9 and 2.4 cores. They began the measured minute 1.4 and 2.8 s behind, and ended it 0.3 and 0.5 s behind.

## A cheat among 54 nodes on one machine

`testkit/drills/one-machine cheat` ran at `a428febb` on an otherwise idle machine of 32 cores, with 54 nodes at 60,000 transfers/s. All 40 watchers had the proof within 2.2 s.
Their audits lagged by up to 24 s. The machine was full, with 31.7 cores busy, and each watcher got 0.47 of one. So the lag is a shortage of cores, and
the proof does not wait for it, since the evidence lane executes nothing.

## A burst in a calm ten minutes

`testkit/drills/one-machine burst` ran once at `aef029ed`, on a quiet AMD EPYC of 32 cores, with all 54 nodes. It offers 20,000 transfers a second for ten minutes, with 60,000 in the fifth.
The worst audit lagged by 16.9 s just after the start and by 9.0 s in the burst, and all watchers had caught up within 20 s of its end. The worst second had a p99 of 762 ms.
So watchers that share their checks while they lag were not built. The drill measures the lag, which bounds the time to find a forged payment, and it plants no forgery.
