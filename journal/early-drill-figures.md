# Early figures for proofs, catching up and execution

These runs are of builds before release 4.0.0, and were not repeated on it. [The manual](../docs/performance.md) has the current figures.

## Proofs of cheating

[`testkit/drills/cheats`](../testkit/drills/cheats) ran all 54 nodes with 15 million accounts at 60,000 transfers/s, on 13
virtual machines of 8 cores in four sites 20 ms apart. Seven held a member, a standby and up to three watchers each, five
held the other watchers, and one the gateways. Each row is one run, and all of this section's predate release 1.0.0. Times count from the order to cheat.

| Drill | Proof on all 40 watchers | Out of the committee |
|---|---|---|
| `equivocate` | 4.5 s | 0.6 s |
| `whisper` | 4.7 s | 0.7 s |
| `whisper-gateway` | 4.1 s | 1.1 s |
| `false-commit` | 4.3 s | 0.5 s |
| `smokescreen`, from its whisper | 3.6 s | 0.7 s |
| `whisper-skip` | 4.2 s | 1.4 s |
| `overstay`, from the cheat that ended its epoch | 4.4 s | 1.8 s |

Those proof times are upper bounds: they include opening a connection to each watcher in turn. Those below do not, unless marked.

| `whisper`, with 30 watchers paused | Proof on the other ten | Out of the committee |
|---|---|---|
| And nothing else | 0.6 s | 0.8 s |
| The ten at least 5.6 million transfers behind | 0.7 s | 0.9 s |
| A second member concealing | 1.2 s | 1.2 s |
| No quorum | 0.9 s | 0.8 s after the quorum's return |

| Beyond f, from the agreed height | Three proofs on every watcher | Every honest node halted |
|---|---|---|
| A fork by 3, with opening the connections | 3.9 s | 8.1 s |
| A fork by 4 | 0.6 s | 0.7 s |
| A fork by 5 | 0.2 s | 0.2 s |

The lane may catch a fork's votes before two gateways hold its certificates, and the drill does not record which came
first. Five members that certified a wrong state raised the alarm on every watcher in 0.9 s. No honest node was accused in
any run, nor through a crash, a restore, a partition and two swaps. Forged, replayed and foreign proofs evicted nobody.

| The audit | |
|---|---|
| Lag of all 40 watchers, sampled each second for five minutes | Median 0.23 s, most 0.64 s |
| A watcher's peak memory in that time | 714 MB |
| A watcher's CPU | 0.4 to 0.6 of a core, depending on the machine. Eight were too many for the slowest, and fell 25 s behind |
| What a member sends | 8.5 MB/s with 40 watchers, and 9.0 MB/s with all of them paused |

`testkit/drills/audit-lag DIR SECONDS` reports the worst lag on a host. [The journal](release-1-figures.md#capacity) has 1.0.0's lag
at higher rates.

### 200 watchers

Ten watchers ran on each of twenty 8-core machines, with 1 million accounts and 60,000 transfers/s. Seven members had four
cores each, and two more machines held the standbys.

| | |
|---|---|
| What a member sends | 8.6 MB/s at 229 blocks a second, and 8.4 MB/s at 233 with all watchers paused. One member of seven sent more in each case, at most 16 MB/s |
| A member's connections | About 530, and 980 while the watchers lag. Each member then also feeds one of them, and sends about 15 MB/s |
| Lag of all 200 with warm JVMs, sampled each second for a minute | Median 0.3 s, most 1.5 s |
| A watcher's CPU and peak memory | 0.45 to 0.6 of a core, and 511 MB |
| After all 200 were paused for 6 s | Up to 16 s behind. The machines' worst were 1.6 to 14 s behind after 40 s |
| Cold JVMs, straight into that load | **Up to 17 s behind after a minute** |

Ten watchers leave such a machine too little room to catch up. Give each a whole core.

### All nodes on one machine

`testkit/drills/one-machine all-nodes` starts all 54 nodes on 32 cores, and offers 60,000 transfers/s for a minute. On such
a crowded machine `meridian up` gives the gateways a tick of 20 ms, and the watchers
a low weight. The figures are from runs that also kept the watchers to idle cores, which you can
do with `chrt --idle` and `taskset`. Memory is the sum of the nodes' peaks, without the gateways.

| AMD EPYC, virtual | Worst bank's p99 | Memory | Audit lag |
|---|---|---|---|
| Zen 5, with AVX-512 | 41 ms | **54.0 GB** | Up to 12 s at first, and under 0.3 s after half a minute |
| The same | 41 ms | 45.1 GB | Up to 10 s, and then the same |
| Zen 3, without | 46 ms | 40.7 GB | **33 s** at the end |
| The same | 47 ms | 40.8 GB | **35 s** |
| The same, losing 1.4 cores to other tenants | **64 ms** | 40.0 GB | **54 s** |

The first two rows ran with heaps that grow in larger steps than the default, so they may overstate the memory.

**The older processor cannot keep 40 audits current at this rate.** A busy machine does not
starve the evidence lane: at 300,000/s on the newer one, with audits 22 s behind, a `whisper` was proved on all 40 watchers
within 4.9 s. The [journal](watcher-cost.md) has what was tried.

## Catching up

`testkit/drills/catch-up` runs these cases at 60,000/s on a cluster that was laid out with
`--drill --accounts 15000000`. Start it on every host with the same beginning:

```sh
testkit/drills/catch-up cluster 1799166980 liars standbys peers members outages pruning swaps
```

The figures are from one run on ten 8-core virtual machines in four sites, 20 ms apart: 7 members that prune, 7 standbys
that are archives, and the gateways. Three standbys shared a member's machine, and there were no watchers. No answer was
wrong or unfinished. Times begin with the `meridian start` command, which takes 2 to 3.7 s until the node listens. The
p99 is the mean of each second's worst bank.

| Case | Seconds | Goal | p99 ms | Longest wait, ms |
|---|---|---|---|---|
| Nothing happens | | | 82 | 121 |
| A standby is frozen for 25 s. Its source's old generation stays at 371 MB | | | 78 | 132 |
| One is slow by 500 ms, while the frozen one catches up | | | 84 | 116 |
| One is started 5 million transfers behind, until it is current | 6.9 | 10 | 77 | 92 |
| One is woken 6 million behind, on a member's machine | 2.5 | 10 | 95 | 128 |
| One is started with an empty disk | 5.3 | 20 | 75 | 92 |
| A member dies with every standby 5 million behind, until one signs in its seat | 7.3 | 20 | 203 | 338 |
| A member is woken after 5 s, until it signs within 0.1 s of the others | 1.2 | | 116 | 126 |
| One is killed and started | 7.7 | | 109 | 214 |
| One returns with an empty disk | 7.1 | | 121 | 207 |
| One returns with an old copy | 7.0 | | 108 | 219 |
| One returns with a damaged snapshot, blocks and key | 10.6 | | 120 | 204 |
| A second copy of a member runs for 20 s, and never takes the seat | | | 121 | 320 |
| Two members slander a third for 55 s, and it restarts. It keeps its seat and its key | | | 109 | 318 |
| The leader dies for good, five times in a row, until a standby signs | 6.5 to 7.9 | 10 | 105 to 185 | 196 to 497 |
| Exactly five are started after an outage, one 5 million behind, until blocks are certified | 8.6 | 10 | | |
| Every node is started | 5.7 | 10 | | |
| Five of both committees are started after an outage in mid-swap | 9.4 | 10 | | |

Afterwards the members had pruned up to 2.4 GiB, and receipts of epoch 1 and of the five last epochs were fetched and
verified under load.

`peers` was run later on the same machines, with `liars` before it. Among three standbys that sent wrong data and three
that trickled, an empty one was current after 8.2 s (goal: 20), and the p99 went from 102 to 117 ms. The slandered
member took 18.6 s after its restart to sign within 0.1 s of the others, and 10.5 s in the first run.

Every member that was started again at once kept its seat, and none called itself current while more than 2 s behind. From the row with
the dying member on, the committee's machines were others, and the p99 between faults was about 100 ms. An outage kills
the processes and drops their files from the page cache; the fault run cuts the power. The banks' backlog
was cleared 5 to 10 s after the first new certificate. On one quiet 32-core machine the three outages took 5.9, about
5.9 and 4.9 s.

## After a power loss

Seven 8-core virtual machines of uneven speed, in four sites, each ran a member, a standby and four or five gateways, with
15 million accounts, a few minutes of history and no watchers. `chaos` offered 60,000/s throughout.
Times run from the start command until the last of 30 banks has a new certificate.

| Case | Seconds |
|---|---|
| Power loss on all seven | 5.8, 6.3, 7.3 |
| The same, after swaps had put two seats on each of two machines | 8.2 |
| The same with four seats on two machines whose disks are capped at 80 MiB/s | 8.3, 9.0 |
| All members are killed, and five are started | 6.5 |
| All processes are killed, and started on half of each machine's cores | **9.8 to 10.7** |

These are the best case: with a longer history and more swaps, the fault run **missed** the 10 s.
A machine this crowded needs at least its eight cores, and a disk that reads 80 MiB/s. A member that was already far behind must
catch up as well, and took the total to 13.8 s once, when the quorum needed it. The rows are from earlier builds, whose processes
took turns to start. Performance has a crowded restart without them.

## Execution

On a processor with AVX-512 a node hashes sixteen nodes of a tree at once. It begins once that code is compiled and
has given the same hashes as the JDK, and then logs `hashing trees on 16 vector lanes`.
That needs `--add-modules=jdk.incubator.vector`, which `start` passes except to members and standbys on a shared host. The hashes are the same without it.

One thread applies a block. If the block is large, other cores first find its accounts, one digests its feed entries
behind that thread, and all of them hash the tree. `bench-ledger` times this alone, on the traffic of
`bench`, with and without undo. Give it a fixed heap, as a member has:

```sh
MERIDIAN_OPTS="-Xms4g -Xmx4g -XX:+AlwaysPreTouch" taskset -c 0-4 ./meridian bench-ledger --blocks 25000,250 --transfers 12000000
```

With 15 million accounts, on five cores of three AMD EPYC virtual machines whose hosts were busy, one figure for each
machine. CPU is for each transfer. Runs on one machine differ by up to 70%.

| Case | Block of 250: p50, ms | CPU, µs | Blocks of 25,000: million/s | CPU, µs |
|---|---|---|---|---|
| Numbers from 1 | 0.88, 0.43, 0.60 | 4.5, 2.1, 3.0 | 2.60, 3.26, 2.09 | 1.2, 1.0, 1.5 |
| The same again | 0.51, 0.47, 0.63 | 2.8, 3.0, 3.5 | 2.71, 3.62, 2.51 | 1.2, 0.9, 1.2 |
| Without vectors | 1.26, 0.96, 1.44 | 7.2, 4.7, 7.3 | 1.63, 2.76, 1.77 | 2.1, 1.3, 1.9 |
| Scattered over 48 bits | 0.96, 0.62, 0.80 | 5.2, 3.3, 4.0 | 1.76, 1.96, 1.41 | 2.0, 1.8, 2.3 |

More cases, from single runs on five cores of a busy 32-core machine. They predate the separate thread for the feeds, so
compare them only with each other:

| Case | Block of 250: p50, CPU | Blocks of 25,000: rate, CPU | Opening an account |
|---|---|---|---|
| Numbers from 1, two runs | 0.47 and 0.49 ms, 2.7 and 2.8 µs | 2,050,000 and 1,560,000/s, 0.8 and 0.9 µs | 0.8 µs |
| Uniform traffic (`--skew 0`) | 0.48 ms, 2.4 µs | 1,710,000/s, 1.0 µs | 0.7 µs |
| Scattered over 48 bits (`--numbers sparse`) | 0.60 ms, 3.1 µs | 1,390,000/s, 1.3 µs | 1.2 µs |
| Equal in their lowest 24 bits (`colliding`) | 0.62 ms, 3.2 µs | 1,540,000/s, 1.2 µs | 0.5 µs |
| A gap in every leaf (`gapped`) | 0.56 ms, 2.9 µs | 1,480,000/s, 1.3 µs | 0.5 µs |
| 150 million accounts | 0.63 ms, 3.0 µs | 1,930,000/s, 1.1 µs | 0.8 µs |

No choice of numbers makes a lookup or an opening worse than logarithmic. On a running cluster (seven members and the
gateways on that machine, 60,000 transfers and 2,000 reads a second for 30 s), with a third of the banks numbered in
each of those three ways, the p99 was 21 ms against 16 ms for numbers from 1. Execution took 0.23 of a core against 0.21,
and `up --accounts-file` took 28 s against 4.

| | 15 million accounts | 150 million |
|---|---|---|
| The state in the heap | 325 MB | 3.2 GB |
| Building the opening state | 1.1 s | 5.2 s |
| Checking and loading a snapshot from memory | 0.3 s | 1.6 s |
| Pause to begin a snapshot, after a process's first | 0.1 ms | 0.1 ms |

Accounts opened later in random order fill their leaves only partly, and take up to about twice the memory.

### A core with 150 million accounts

Seven members on 8-core machines in four sites 20 ms apart, and three machines for the gateways, at 60,000 transfers/s for
225 s. Every outcome and balance was checked. `bench` needs `MERIDIAN_OPTS="-Xms20g -Xmx20g"` on the first gateway's machine.

| Measure | Result |
|---|---|
| p50, worst bank's p99, longest wait | 58 ms, 65 ms, 78 ms |
| The p99 with [all gateways on one machine](execution.md#150-million-accounts) | 399 ms |
| A member's peak memory | 11.4 GB, of which 10 are its fixed heap |
| From the genesis to serving | 11 to 18 s after listening |
| A snapshot of 2.55 GB, under that load | 35 to 40 s, and no second's p99 passed 67 ms |
| Restart of a killed member from a fresh snapshot, with no load | 5.5 s |

A restart also replays up to about 4 s of blocks, at any size.
