# Figures from 2.0.0 until just before 4.0.0

This was the manual's page on performance. [The present one](../docs/performance.md) has what was measured again.

Unless a row says otherwise, a run has 15 million accounts, 30 banks whose sizes fall as 1/rank, Zipf-distributed accounts,
and default settings: syncs, TLS, snapshots and all checks are on. A wait runs from when a transfer was due until its
certificate was verified. Each row is one run of [`meridian bench`](../docs/benchmarks.md), after 30 s of warm-up. It checked every
outcome and balance, and found nothing wrong.

The national deployment, HTTP, messages and upgrades were measured on 4.0.0. Other figures from separate machines are of release 2.0.0, which this page calls this version. Release 3.0.0 also syncs an early certificate before it answers, and
[waits were longer](cost-of-the-fixes.md) in the one comparison that was made.

The comparison with BFT-SMaRt has not been measured on this
version. The journal has [that of 1.0.0](release-1-figures.md).

## The machines

Virtual machines with 8 cores and 32 GB, in four sites with a 20 ms round trip between sites. Their traffic goes through tunnels
that take up to two of their cores. They share hosts with other tenants, and the slowest has half the speed of the fastest.

| Part | Machines |
|---|---|
| 7 core nodes | One each, in sites of 2, 2, 2 and 1 |
| 30 gateways | Five. With the members they are *the core alone* |
| 7 standbys | One each |
| 40 watchers | Five |

## The national deployment

1,000 banks with `--shares national` send 200,000 transfers/s over 100 million accounts, through the SDK, after 60 s of warm-up. There are 13 members
in [five sites](../docs/benchmarks.md), 7 standbys and 40 watchers, on 55 machines of that kind. Every bank has a real gateway, in one of 15 processes,
where up to 32 banks share a connection. None follows its feed. Members and gateways got the machines from which other tenants took least.

| Run | Median, ms | Worst bank's p99 | Longest |
|---|---|---|---|
| A minute in which site b goes dark with the leader | 113 | **206** | 327 |
| The same with site c | 114 | **198** | 335 |
| The same with site a, and the next leader equivocates | 122 | 335 | 756 |
| Ten minutes with no fault | 111 | 232 | 637 |

The goal is 200 ms with a site dark. That of 120 ms with no fault is **missed**: the p99 of all banks together was 174 ms, and eleven views ended for no fault.
A member took 3.4 to 3.7 cores and 10 GB, and a watcher 2 cores. No watcher ended over 1.2 s behind. After the ten minutes every process was
killed, with files still cached, and the 30 banks that tried had paid again 9.2 s after the start.

Two runs of a slightly earlier build, with ten gateway machines, were far worse:

| Run, with a site dark | Median, ms | Worst bank's p99 | Cause |
|---|---|---|---|
| Shared connections | 114 | 2,028 | Other tenants took 3.7 cores of that bank's machine. Large banks on the others had 176 to 201 |
| A connection for each bank, a paused member and a liar | 237 | 16,433 | The same machine, and 110,000 packets a second filled the tunnels. Large banks on the others had 560 to 950 |

## Messages and upgrades

On the machines above with three standbys and no watchers, over HTTP. One run each.

| Run | Median, ms | Worst bank's p99 | Longest |
|---|---|---|---|
| 10,000 [messages](../docs/payments.md) a second, each of one payment, while the leader is killed | 100 | 305 | 716 |
| 60,000 plain transfers/s beside them | 44 | 145 | 266 |
| 20,000 messages a second alone. Gateways' machines had 5 to 6 cores busy, and large banks' p99 was 1.1 s or more | 175 | 9,527 | 10,200 |
| 60,000 transfers/s through a whole [upgrade](../docs/upgrading.md) from 3.0.0, with the switch | 46 | 100 | 533 |

Messages **miss their goal** of 150 ms at 20,000/s, and the upgrade its goal of 500 ms. Its longest waits came when an old writer was stopped, since
that cannot hand its banks over.

## When the leader fails

The whole deployment at 60,000 transfers/s, over the failure and the swap. `testkit/drills/fail-leader DIR FAULT` strikes a member
during its turn. This version and 1.0.0 ran in turn on the same machines. Each cell is the median, the worst bank's p99 and the
longest wait, in ms.

| The leader is | Measured for | This version | 1.0.0 |
|---|---|---|---|
| killed | 60 s | 41, **57**, 115 | 66, 91, 233 |
| killed | 60 s | 42, **67**, 129 | 65, 93, 227 |
| killed, while other tenants took up to three of a member's cores | 60 s | 48, **78**, 135 | 65, 120, 228 |
| killed, with round trips of 8 to 40 ms, 0.1% loss and 1 ms of jitter | 60 s | 48, 81, 163 | 65, 131, 253 |
| frozen | 35 s | 41, 62, 133 | 61, 100, 237 |
| 40 ms slow | 35 s | 40, 59, 78 | 60, 79, 159 |
| censoring a bank | 35 s | 40, 56, 209 | 60, 73, 220 |
| equivocating | 35 s | 40, 63, 130 | 62, 94, 206 |

The two runs of the third row were twelve minutes apart. A member took 2.3 cores in this version and 2.5 in 1.0.0, a machine
with six gateways and their load 1.4 and 2.3, and a standby or a watcher about the same in both, 0.9 and 0.7.

## With a steady leader

As above, for 35 s.

| Condition | This version | 1.0.0 |
|---|---|---|
| No fault, beside 5,000 proven reads a second | 40, 58, 97 | 60, 72, 95 |
| Those reads, with the p99 of all banks | 26, 56, 83 | 33, 54, 101 |
| Every machine loses 1% of its packets | 44, 76, 108 | 71, 114, 208 |
| Two members are down, on the core alone | 52, 70, 87 | 69, 100, 123 |
| One bank floods the members with 3,000,000/s for 30 s, and has 470,000/s certified. No view ends | 64, 132, 181 | Not run |
| At 50,000/s, two members stop for 25 ms in every 55 | 42, 64, 88 | Not run |

In the last row each second's p99 was 48 to 53 ms before the stalls, 80 in their first second, and at most 72 afterwards.

## Capacity

The core alone at 1,300,000 transfers/s for 20 s. Both versions certified everything. The highest rate was not sought.
At such a rate members sign no early statements, so banks wait for the COMMIT certificate.

| This version | 1.0.0 |
|---|---|
| 81, 137, 166 | 77, 136, 154 |

## The roofline

Seven members and five gateway processes at 60,000/s on one 32-core AMD EPYC virtual machine, with a million accounts and no distance.
The figures are from `/proc` and `bench`, over 8 s after 20 of warm-up, without the compilers. A second then holds about 4,900 batches
and 166 blocks. The least is an estimate for the same protocol and cryptography.

| A member's work | Each second | Cores | Least |
|---|---|---|---|
| Reading batches | 4,900 signature checks of 48 µs, and their hashes | 0.39 | 0.27 |
| Ordering | 2,200 checks, and 3,000 votes each way | 0.43 | 0.15 |
| Execution | 60,000 transfers and 166 state roots | 0.24 | 0.15 |
| The signing record | Up to three syncs a block | 0.11 | 0.04 |
| Results | Two statements a block for each bank | 0.12 | 0.03 |
| The rest | The block log, evidence, snapshots | 0.10 | 0.05 |
| **In all** | 6,300 wake-ups, against 16,200 in 1.0.0 | **1.39** | **0.7** |

Those rows are for answers after four trips, with the JVM's usual compiling. With the defaults, three trips and compiled code that
outlasts a view change, a member takes 1.56 cores, against 2.03 in 1.0.0. All gateways and the load take 3.5 cores in five processes and 2.3 in one, against 3.8 and 3.7.

| The wait beyond the network | Mean, ms | Least |
|---|---|---|
| Gathering until the gateway's tick | 3.1 | 3 |
| The leader's pool | 2.4 | 0.5 |
| Checking the block, and one sync | 1.3 | 0.4 |
| The rest of execution, and the OUTCOME | 0.9 | 0.5 |
| Hops, and the gateway's own work | About 2.5 | 0.7 |
| **In all** | **About 10** | **5** |

## Beside a misbehaving client

Each drill alternates calm spans with misbehaviour, and times another bank. No payment failed in any run. These are single runs on a 32-core AMD EPYC virtual machine.

`testkit/drills/greedy-clients` has 15 kinds of HTTP client, and fails if the other bank's p99 is over twice the calm one. On eight cores of their own, with the data in memory and the nodes at niceness 7, 14 passed, of which the closest
(`flood-with-token`, `many-elements` and `waiting-headers`) came to 1.9 times. **`unread-answers` missed,** with 47 ms against a calm 15.

[`testkit/drills/quiet-bank`](../docs/overload.md) allows 1.5 times the calm waits. It had all 32 cores.

| Beside the quiet bank | Its p50, ms | Its p99, ms |
|---|---|---|
| 20,000 payments and 60,000 lookups a second, all served | 6.7 to 8.2 | 11.2 to 15.1 |
| One bank offering 1,000,000/s, with 524,000/s certified in all | **6.4 to 11.9** | **10.4 to 24.8** |

On eight cores both cases miss: the lookups took the p99 from 17 to 28 ms, and the flood from 11 to 527.

`testkit/drills/relays` has seven watchers' addresses pass calls on to the members, at 20,000/s. In two runs on all 32 cores the p99 was 1.11 times the calm one, which was
16 to 20 ms, and 19 to 104 ms while the machine lost much CPU to other tenants.

## After an overload

`testkit/drills/overload` offers 900,000/s to seven members on ten cores for a minute, over three times what they certify. Two
members are starved of CPU and a third is paused for 0.3 s in every second. Then the load falls to 20,000/s, and the starved members
stay starved. It is served from the second after which nothing is refused and no bank's p99 passes 1 s.

```sh
taskset -c 0-9 testkit/drills/overload /tmp/overload
```

The two starved members share one core. A member counts as behind whenever it says so, or has reached no new height for 0.5 s.
One run on ten cores of a 32-core AMD EPYC virtual machine certified 190,000/s. The light load was served after 1 s, and all were current after 4.4 s, against limits of 5 s and 20 s.

Half a core is too little to vote at 20,000/s, so such a member [stands aside](../docs/storage.md) for most of the time.

[Over HTTP](../docs/overload.md), with seven members and two gateway processes on eight cores, and the nodes at [their niceness of 7](../docs/package.md),
refusals took 25 ms at the p99 in one run of 60 s, and no call was left open. Of 2,280,000/s offered, 295,000/s were certified. That is 92% of the warm
capacity, against a limit of 90%. From 2 s after it the p99 was 62 ms, against a calm 55. Without that niceness refusals took 4.5 s, and 52% of capacity was certified.

## HTTP beside the SDK

`testkit/drills/sites reference --seconds 15 --standbys 1 --accounts 3000000`, on one 32-core AMD EPYC virtual machine, which it nearly fills. One run each. HTTP **misses its goal** of 1.15 times the SDK's waits there.
On separate machines at 60,000/s, two runs had 1.05 times the SDK's median, and 1.04 and 1.17 times its worst p99.

| p50 and the worst bank's p99, ms | SDK | [Arrays](../docs/api.md) | Single transfers |
|---|---|---|---|
| 15,000/s | 42, 62 | 49, 133 | 52, 3,826: they lagged for the gateways' first 20 s |
| 60,000/s | 46, 124 | 59, 227 | |

## When a gateway fails

The core alone at 60,000 transfers/s over HTTP, with [two gateways](../docs/gateways.md) for each bank. One run each, of 60 s.

| The largest bank's writer is | That bank's longest wait | The median bank's p99 |
|---|---|---|
| healthy | 222 ms | 156 ms |
| killed, in a run that also loses its leader | 420 ms | 153 ms |
| frozen | 1,154 ms | 122 ms |

Other tenants took about four of one member's eight cores in these runs, and of two members' in the first.

`testkit/drills/backlog DIR --cores 4 --banks 6 --rate 30000` ran once, with the nodes at niceness 7, on eight cores of a 32-core AMD EPYC virtual machine. No answer was wrong, and none was missing.
It allows 5 s from the first certificate until waits are normal.

| Fault | First certificate after | Waits were normal after another | Median rate meanwhile |
|---|---|---|---|
| Three members are frozen for 15 s | 15.2 s | 2.1 s | 190,000/s |
| Everything is killed, and started 10 s later | 15.2 s | 3.8 s | 126,000/s, with every JVM cold |

With seven members, thirty banks and 60,000/s, twelve cores certified only 65,000/s on an earlier release, and the backlog outlasted the run: at 5,000/s to spare, that of 15 s takes three minutes.

## A crowded restart

`testkit/drills/blackout` kills every process under load over HTTPS, with 15 million accounts, and starts them again. **It misses the promised 10 s** on a
32-core AMD EPYC virtual machine that shared its host.

| Hosts | The last bank's certificate, from the start command | CPU-seconds by then |
|---|---|---|
| One of six cores, with seven members, two standbys and two gateway processes, at 20,000/s: `--together --cores-per-host 6 --gateways 2 --banks 10 --rate 20000` | 20.7, 34.8 and 26.9 s. The backlog did not clear between them, or by the end of the run | 15 for a member, 10 for a standby and 16 for a gateway |
| Seven of four cores, each with a member, a standby and four or five gateways, at 60,000/s: the default | Over 14 and over 21 s, while the machine's host withheld an eighth of the CPU time. The run was cut short | Not recorded |

The time follows the machine's speed: on another such machine, and over plain HTTP, the first row's processes took 11.9 to 13.9 s. Give a crowded host more
cores, or one gateway process for all its banks.

## The IBAN directory

An [IBAN directory](../docs/iso20022.md) of 15 million rows adds no measurable time or heap to a gateway's start
(2.3 to 2.9 s and 15 MB, against 2.3 to 2.6 s and 15 MB with none), and a reload with 1,000 changes takes 0.1 s. Building its
index takes 36 s. That was from `meridian start` to the first pacs.002, on twelve cores shared with four members, with the index
in the page cache.

## A long history

Four members and a standby that is an [archive](../docs/archive.md) with a SeaweedFS on loopback, on one machine that other work loaded with two to three
times its cores. `bench` filled the ledger at 100,000 to 150,000/s. Each time is one run, and those with a restart count from the start command.

| The archive | 6 million transfers | 63 million | A year at 20,000/s, by arithmetic |
|---|---|---|---|
| Blocks on its own disk | 265 MB | 322 MB | The same, and 74 MB for their list |
| Live heap | 331 MB | 336 MB | 0.6 MB more |
| In the store | 50 MB | 1,286 MB | 18 to 30 TB |
| A restart, until it is current | 6.4 s | 7.4 s | 0.5 s more |
| With an empty disk, until it holds every block | 11 s | 16 s | Also 1,900 small reads |
| The same with an empty store too | | 217 s | 25 days |
| `audit` from the genesis | 42 s | 159 s | 18 days |
| `audit --resume`, after 0.2 million more | 8.2 s | 4.9 s | The same, and 72 minutes for each new day |
| The smallest bank's gateway is wiped, until it pays. A much smaller bank reads only its own share | 3.6 s | 7.7 s | 13 hours |

A generated list of a year's segments gave the figures for the list, the heap and the restart. The log swings between 150 and 400 MB as it is
sealed, and reached 700 MB during the refill.

At 20,000/s a sealed transfer of `bench` takes **29 to 31 bytes**, and 83 to 92 in the log. Its ids are half counters. With random ids, uniform
accounts, batches of six and blocks of 78 it takes 48, and with batches of four 53. Sealing costs 1.4 µs of CPU a transfer, which is 8% of a
member's at 60,000/s.

**Members that seal raised the p99 on a crowded host.** Four of them and the load shared twelve cores and one disk at 60,000/s. The median of each
second's worst p99 was 46 ms while they sealed or uploaded, and 28 ms in between. With their store killed it was 49 and 35 ms. This has not
been measured on separate machines. A member that prunes does not seal.

## A gateway with many ids

These are from generated indexes, on one 32-core machine that other work loaded with one to six times its cores.

| A wiped gateway pays again, from the start command, in three runs | 10 million ids | 100 million |
|---|---|---|
| From its [backup](../docs/gateways.md) in a folder, read from the disk | 4.5 s | 16 to 19 s |
| From a SeaweedFS on the same cores and disk | 10 to 12 s | 24 to 36 s |

The time follows the index's size: see [sizing](../docs/sizing.md) for a year. With no backup, a node reads 1.5 MB for a small bank's
3,000 transfers among 3 million sealed ones, and 1.1 MB among 30 million.

**A new id costs about the same in an old gateway, while memory holds its filter.** That takes 2.5 to 4.5 bytes an id. A process's large filters lie outside the heap,
and share a third of the machine's or container's memory that is left after the heap and 1 GiB. One that grows is briefly there twice. Give a gateway that shares its machine a container's limit.

| The index alone, with random ids | No earlier ids | 500 million |
|---|---|---|
| Lookups in RocksDB, for a million new ids | 200 to 250 | 7 to 10 |
| CPU of the gateway's loop, for each | 76 to 106 ns | 134 to 189 ns |
| CPU of all threads, for each | 1.5 to 1.6 µs | 1.5 to 2.3 µs |
| From a start until the filter serves | 0.2 s | 2.5 to 4 s, and 21 s on an overloaded host |
| The same after a restore, or an upgrade from 3.0.0 | | 48 s, and 80 s overloaded |

Until its filter serves, a gateway pays, but asks RocksDB for every id. Once the allowance is under 1.5 bytes an id, it asks for more than one in a hundred, and the p99 rises:
with half a byte, from 82 to 104 ms, and to 202 on an overloaded host with a cold cache. So 64 GiB with a heap of 8 serve 13 billion ids, which is three days at 50,000/s.

At 60,000/s, with 500 million ids at the largest bank, the worst bank's p99 was 62, 36 and 34 ms, against 195, 41 and 26 with none. Those runs took 15 s, with no backup
under way, and [half were on a crowded host](old-gateway.md). To repeat them, stop a test cluster's gateway, run `testkit/drills/old-gateway age cluster/gateway-1/data/B01/index 500`
(26 GB), start it, wait until `id-filter` appears there, which took over two minutes, and run `bench`.

## Reports and receipts

`testkit/drills/day-reports`, with seven members, two standbys and 30 banks on twelve cores of a crowded machine. Each column is one run, of the
largest bank over HTTP.

| The bank's entries in the day | 182,000 | 1.9 million | 170 million, by arithmetic |
|---|---|---|---|
| Net positions, just after the close | 31 ms | 27 ms | The same |
| An account's statement with 1,000 entries | 20 ms | 19 ms | A few more seeks |
| Either, as the first call after the gateway was killed | 0.19 s | 0.51 s | |
| Either, without the [index](../docs/iso20022.md) | 0.46 s | 2.4 s | Minutes |

The index costs a gateway about 4 µs of CPU an entry, and the standbys together about 2 µs a transfer. Its effect on the p99 has not been measured.

After 1,000 epochs a self-contained receipt has 1.7 MB. A [short one](../docs/api.md) has 2,437 to 4,067 bytes, from a lone transfer to a full batch
among 30, as it has after 100. A height that is proved through a later certificate adds up to about 2 KB.

Other pages have [all 54 nodes on one machine](../docs/accountability.md), and the times of
[catching up](../docs/storage.md), of [restarting after a power loss](../docs/chaos.md), of
[proofs and audits](../docs/accountability.md) and of [each command](../docs/commands.md).
