# The figures of release 1.0.0

This was the manual's page on performance at release 1.0.0 (`80fac96`). The ordering, the gateway and the start-up have changed
since, and [the manual](../docs/performance.md) has what was measured again.

Unless a row says otherwise, a run has 15 million accounts, 30 banks whose sizes fall as 1/rank, Zipf-distributed accounts,
and default settings: syncs, TLS, snapshots and all checks are on. A wait runs from when a transfer was due until its
certificate was verified. Each figure is one run of [`meridian bench`](../docs/benchmarks.md), after 30 s of warm-up. It checked
every outcome and balance and found nothing wrong, except in one run below that it could not check.

**The present code has not run on separate machines.** Those rows are from `912617a` unless they name another build. Since then start-up,
the choice of standbys, whom a gateway asks and the switch to vector hashing have changed, and ordering has not. `f49c4eb` took snapshots half as often as `912617a`.

## The machines

Virtual machines with 8 AMD EPYC cores (AVX-512) and 32 GB, in four sites with a 20 ms round trip between sites. They share
hosts with other tenants, and the slowest has half the speed of the fastest. Their traffic goes through tunnels that take
up to two of their cores.

| Part | Machines |
|---|---|
| 7 core nodes | One each, in sites of 2, 2, 2 and 1 |
| 30 gateways | Five, and one of two cores for the smallest bank |
| 7 standbys and 40 watchers | Twelve, with at most one standby on each |

## When the leader fails

The whole deployment at 60,000 transfers/s, over the minute that holds the failure and the swap, if there is one.
`testkit/drills/fail-leader DIR FAULT` strikes 15 s into that minute. The runs are in the order made. *Lost* is the CPU that other
tenants took from all the machines together, sampled for two seconds.

| The leader is | Median | Worst bank's p99 | Longest wait | Cores lost |
|---|---|---|---|---|
| healthy, at `f49c4eb` like the next eight | 60 ms | 68 ms | 80 ms | 2.2 |
| slow by 40 ms | 61 ms | 71 ms | 157 ms | 2.3 |
| censoring a bank that sends 10 a second | 60 ms | 72 ms, and 64 for that bank | 212 ms | 2.6 |
| killed | 61 ms | 71 ms | 185 ms | 1.3 |
| frozen | 63 ms | 75.4 ms | 213 ms | 3.2 |
| equivocating, with two seats already on watchers' machines | 63 ms | 86 ms | 172 ms | 3.8 |
| frozen with every other node in its site | 65 ms | 87 ms | 236 ms | 2.8 |
| killed with the next in line, after two earlier swaps | 71 ms | 166 ms | 251 ms | 2.9 |
| killed | 62 ms | 73 ms | 196 ms | 2.3 |
| killed, **at `912617a`** like the next two | 64 ms | 82 ms | 225 ms | 4.6 |
| powered off, after one earlier swap | 67 ms | 86 ms | 231 ms | 2.5 |
| killed | 69 ms | 95 ms | 229 ms | 6.0 |

One failure must cost at most 115 ms with a longest wait of 400, and two or a site at most 200. Every run met that. The goals
are 75 and 250 ms, 120 ms for two, and 65 ms for none. **The goal of 75 ms was met in four runs of nine, and in none of the three at `912617a`.**
The machines grew noisier over those runs. On one quiet machine, timed in turn three times, that build was no slower than `f49c4eb`: the
worst bank's p99 was 22, 20 and 23 ms against 36, 20 and 26, of which the 36 was disturbed by other tenants.

![Waits through a leader's death and the swap](images/wait-through-a-failure.png)

Give a standby a machine like a member's. When the quorum came to depend on standbys that each shared eight cores with five
watchers, an earlier build fell 2 to 12 s behind.

## Capacity

A rate counts if it is held for 60 s with a p99 of at most 250 ms.

![Wait against load](images/wait-against-load.png)

| Offered | Certified | Median | p99 | Verdict |
|---|---|---|---|---|
| The core alone, 1,300,000/s | all | 90 ms | 140 ms | **Held** |
| 1,500,000/s | all, late | 106 ms | 1.6 s | Missed. It is the largest bank's wait: the others had 136 to 261 ms |
| 1,700,000/s | 1,125,000/s | 143 ms | 68 s | **The goal is missed.** Two members fell out of step and kept fetching the state, and one could not serve the check |
| The same for 40 s, an hour earlier, at about `7028f25` | all | 90 ms | 192 ms | Too short to count |
| 60,000/s, each transfer in its own signed batch | all | 127 ms | 189 ms | Held |
| 100,000/s likewise, for 20 s | 58,000/s | 448 ms | 29 s | **The goal is missed.** Checking signatures is the limit |
| The whole deployment, 300,000/s, at `f49c4eb` | all | 63 ms | 73 ms | Held, but **audits missed** their 2 s on two machines of twelve, at 2.3 and 3.9 s. The goal of 500,000/s was not tried |
| 60,000/s for 30 s, 80% from one bank, most of that from one account, and half to one account | all | 68 ms | 80 ms | |
| One second at 60,000/s after each three of silence | all | 67 ms | 77 ms | |
| HTTPS, one transfer a request, 60,000/s | all | 60 ms | 74 ms | Held. With cold JVMs all on one machine it took 9.3 s |
| HTTPS arrays, 201,600/s through one gateway | all | 80 ms | 146 ms | Held |
| 60,000/s beside 120,000 proven reads/s | all | 61 ms | 72 ms | Held, at 5% over the calm run beside it |

The last three rows are from about `d245ad8`, with seven members and three standbys on five machines and a shorter warm-up.
The journal has [the runs on the way](capacity.md), and [the ledger](../docs/ledger.md) what scattered account numbers cost.

## Overload and hostile banks

The core alone, with one bank sending 10 a second. Its calm p99 was 61 ms at about `eec28b9`, and it may take twice that. The
[hostile bank](../docs/benchmarks.md) ran beside 60,000/s for 30 s.

| Load | The small bank's p99 | Otherwise |
|---|---|---|
| 3,800,000/s for 20 s, with no retries | 103 ms | 1,645,000/s were certified, and the rest refused |
| One bank sends 2,850,000/s, and ignores its window | 92 ms | It got 274,000/s. Banks on its machine had up to 179 ms |
| One sends 29,000 signed batches a second | 77 ms | It got 7,700/s |
| One sends only to the leader; to all but the leader | 74 ms; 68 ms | It got its 20,000/s |

Each hostile run replaced two to eight honest leaders, mostly as it began or ended.

## Storms

The leader and the next in line are paused for 90 ms in every 120, just under the timeout, at 50,000/s. The full rate was
certified. From 5 s on, the p99 may be 1.5 times what it was.

| | p99 before | In the first second | From 5 s on, each second's | Allowed |
|---|---|---|---|---|
| The whole deployment, at `f49c4eb` | 72 ms | 240 ms | 75 to 105 ms, but **115 to 154** in four seconds of 35. Both members lost their seats meanwhile | 108 ms |
| The core alone, one transfer a batch | About 175 ms | 864 ms | 193 to 260 ms, but **272 to 387** in four seconds of 25 | 262 ms |
| The same at `eec28b9`, on other machines | 113 ms | 831 ms | **140 to 258 ms**, half of them over | 170 ms |

With one transfer to a batch the members are three quarters busy, and the quorum then needs the slowest.

## Beside BFT-SMaRt

BFT-SMaRt at commit 681cec8, under a minimal ledger with the same accounts and traffic. It had signed requests, native
Ed25519, a synced log, a batch every 10 ms and a 200 ms timeout, or its default of 2 s for capacity. It signs no replies and
keeps no state root, standbys or watchers.

| | Meridian | BFT-SMaRt |
|---|---|---|
| 60,000/s: worst bank's p99, and longest wait | 68 ms, 80 ms | 95 ms, 105 ms (30 s) |
| The same, leader killed | 71 to 95 ms, at most 229 ms | 164 and 392 ms, 662 and 822 ms |
| The highest rate held | 1,300,000/s at 140 ms | 700,000/s at 177 ms |
| The lowest rate missed | 1,500,000/s | 800,000/s, at 387 ms (30 s) |

The peer held 700,000/s on the machines of the capacity runs. Its other rows are from earlier machines of the same kind, where
Meridian had 65 ms when calm and 67 to 81 with its leader killed. A closed-loop run of the peer elsewhere carried 830,000/s at 226 ms. So
Meridian's capacity is 1.6 to 1.9 times the peer's, and **not twice**. Its p99 through a failure is under half the peer's in the peer's
worse run, but at `912617a` not in its better one.

## Growth

| Axis | Cost at 60,000/s |
|---|---|
| A committee of 10, on nine machines, for 25 s, on an earlier build | Worst bank's p99 69 ms. A member's machine was as busy as with seven: about three cores |
| A committee of 13, with a machine each, at `f49c4eb` | 75 ms, and 3 to 4.4 cores |
| 100 banks on eight machines, at `f9377ef` | 86 ms, or 78 with a [tick](../docs/settings.md) of 10 ms. The cost follows the number of batches: members took 3.7 to 6 cores, and 3.4 with the tick |
| 150 million accounts | See [the ledger](../docs/ledger.md) |
| 200 watchers | See [accountability](../docs/accountability.md) |
| 100 million ids and more in one gateway | See [the SDK](../docs/sdk.md) |

## Endurance

One hour of `--schedule 20000x270,60000x30` at `d245ad8`. Four machines, one in each site, shared seven members, three
standbys, three watchers and the gateways.

| | |
|---|---|
| Certified | 86.4 million, and none refused |
| Median, p99, the worst bank's p99, longest wait | 63, 92, 95 and 191 ms |
| The usual p99 in each ten minutes | 87, 81, 82, 70, 72 and 89 ms |
| Members' memory, first and last ten minutes | 1,603 to 1,943 MiB, and 1,618 to 1,848 |
| Swaps, and changes of leader | None, and four with no known need |

[Storage](../docs/storage.md) has the growth of the disk, and [the SDK](../docs/sdk.md) a gateway's memory.

## On one machine

A 32-core AMD EPYC virtual machine without AVX-512 ran the core and all gateways, with `baseline` (commit `d9a3a21`) and
`f49c4eb` in turn, three times each for 20 s after 12 of warm-up. The baseline's first run lost much more CPU to the host.

| | `baseline` | `f49c4eb` |
|---|---|---|
| 60,000/s: median | 35, 15, 14 ms | 14, 13, 15 ms |
| The worst bank's p99 | 96, 27, 22 ms | 28, 25, 32 ms |
| The same with the leader killed | 43, 40, 35 ms | 20, 21, 23 ms |
| The longest wait then | 77, 72, 77 ms | 78, 83, 86 ms |
| Certified of 900,000/s offered | 413,000, 508,000, 519,000/s | All, with a worst p99 of 270, 156 and 184 ms |

One further pair, with `396ae54`, agrees: a calm p99 of 36 ms against 22, 28 against 22 with the leader killed, and 505,000/s
against all 900,000 at 204 ms. The machine failed before the other two pairs.

Capacity and the p99 through a failure are better. A calm ledger is no faster, and the longest wait is slightly worse.

Other pages have [all 54 nodes on one machine](../docs/accountability.md), and the times of
[catching up](../docs/storage.md), of [restarting after a power loss](../docs/chaos.md), of
[proofs and audits](../docs/accountability.md) and of [each command](../docs/commands.md).
