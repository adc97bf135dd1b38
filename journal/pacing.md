# How much a leader keeps in flight, and how often it proposes

## The problem

Four failures looked unrelated.

- At 850,000 to 1,000,000 transfers/s, healthy leaders were replaced as slow up to 18 times in a run, and the p99 was
  anywhere from 163 ms to 3.1 s.
- Under overload a bank that sent 10 a second waited for room in the pipeline like everyone else.
- On two cores the leader went on proposing 200 blocks a second to members that could check 50.
- A lying leader could fill its blocks with batches that execution skips. That counted as congestion, and congestion
  excused it for 2 s.

All four came from judging load by bytes. The window was a fixed 5.4 MB, the interval grew with the bytes in flight, and
voters applied a calm ledger's deadlines right up to half the window. Bytes say nothing about a starved CPU or a capped disk.

## Options

| Option | Result |
|---|---|
| A fixed window, and an interval by bytes | The starting point, up to `04ec39a` |
| Voters allow for the time that they see certificates take | Not built. Two liars can stretch that time for three honest voters, and so ratchet up their own allowance |
| The leader paces by its own execution time | Not built. A fast leader would not notice a slow quorum |
| **The leader paces by the quorum's delay, and each voter allows for its own strain** | Chosen, in `2f1951f`. The leader's signal covers every resource. A voter's is local, so only real load can move it |

A window that only the leader knows cannot be used to judge it. So each bank got an assured share that no window holds
back, and voters time only that under congestion. The same rule serves the small bank and catches the censor.

## Measured

The core alone on 8-core machines in four sites, one run for each figure. Only the last two rows are from the same
machines, and execution became faster along the way, so only they differ in pacing. All but one of the last row's runs also
had the excuse for openings that is described below.

| Version | 1,000,000/s: p99 | 1,300,000/s: p99 | Offered 2 to 3.6 million/s: carried, and the small bank's p99 | Changes of leader under load |
|---|---|---|---|---|
| A fixed window | 163 and 3,131 ms | | 985,000/s, 244 ms | 4 to 18 a run |
| Paced by the delay, 30 s runs | 134 ms | 411 ms | 1,851,000/s, 212 ms | None |
| The same at `ff8c9e3`, 60 s | 404 ms | 10.9 s | 1,509,000/s, **136 ms** | At most 2 |
| **The window reopens without a backlog, `f4a02ac`** | **165 and 147 ms** | 3.0 s | 1,473,000/s, 245 ms | Up to 3, start-up included |

In the third row's run at 1,000,000/s, four machines' disks were capped by mistake for the first eight seconds. Its
later peaks were as high, and came every eight seconds with the snapshots.

The last two rows looked like a real trade-off: a window that never reopens serves the small bank, and one that reopens
keeps a steady rate. It was a bug. A block that had reached its own size limit did not count as a backlog, so under
overload the window reopened as fast as it was narrowed.

## How fast to narrow, and to what

Twelve machines, the same for every row, though their speed varied with other tenants. One run for each figure. Execution
and the gateways became faster along the way, so only neighbouring rows compare. Overload is 3.4 to 3.8 million offered.

| The window | Steady load: p99 | Overload: carried, and the small bank's p99 |
|---|---|---|
| Steered to 40 ms, a full block counts as a backlog | 175 ms at 1,400,000/s | 1,572,000/s, 136 ms |
| To 30 ms | 643 ms at 1,700,000/s | |
| To 30 ms, four times as slowly | 192 ms at 1,700,000/s | 2,062,000/s, 132 ms |
| To 18 ms, as slowly | | 1,693,000/s, 172 ms. That bank shared a crowded machine; small banks on others had 119 to 122 |
| **To 25 ms, as slowly** | [Chosen](release-1-figures.md#capacity), between the two | |

A trace of each block explained the second row. Near the limit any hiccup makes a backlog, and a quick controller answered
by narrowing the window from 8 to 5 MB within half a second. Fair queueing then left the whole backlog to the largest bank.
With a quarter of the traffic it waited four times as long as all would have waited together, and its wait is the p99. A slow
controller lets a hiccup through the open window, and still settles a lasting overload within a few seconds.

## What went wrong on the way

**Fetching fed the overload.** With one transfer to a batch on a crowded machine, a batch that was only waiting for its own
signature check counted as missing. It was fetched, checked a second time, and held against its bank, and each arrival
rescanned every incomplete block. Offered 20,000/s, the p99 stayed above 3 s and the leader relayed for a bank 80 times.
After `918b3ee` the same run worked off its cold start and ended under 100 ms, at a higher load average.

**A cold start made every bank look guilty.** Three members that fell behind together fetched whole blocks, and the leader
relayed for all 30 banks. A request that names more than ten banks now counts against none.

**A late bank was taken for a cheat.** A bank whose batches had to be fetched was held back for 15, 30, 60 and 120 ms, and
then relayed at a limited rate for ten seconds. The leader was guessing how late the bank was, and a wrong guess starved
it: that is the 3.0 s in the first table. Excusing a gateway's opening batch cut the number of relayed banks after a start only from
about 30 to 18. Forgiving every first offence let a bank that really leaves members out depose the leader, which a scenario
caught. Neither was kept. The members know what they hold, so now they say it, every 10 ms, and the leader waits exactly until
a quorum has the batch (`b68e40f`). The ladder is gone, and the penalty costs an honest bank about 15 ms and none of its rate.

**A leader that executed slowly starved the two largest banks.** In one run at 1,700,000/s they got a tenth of their rate
for 40 s, while the core was half idle and the other 28 had a p99 of 140 ms or less. We blamed the gateways, as we rightly had twice
before. But the trace showed batches waiting 5 s in the leader's pool behind a gap, and that leader executing a second
behind the quorum. A pool kept each batch until its own node had executed it, so it overflowed, and dropped what came
next. Voters did not object, because the leader ordered all that they relayed. A pool now lets go on a certificate too.
Making such a leader resign would also have worked, but would have left lagging voters to fetch what they had dropped.

**A flood of signatures deposed honest leaders.** The simulator has no CPU time, and showed no harm. On real machines, one
bank that sent 30,000 single-transfer batches a second caused about twenty changes of leader in a minute. We found two causes. The
leader named batches that slower voters had not checked yet, so its blocks were late for everyone. And the flooder filled the
leader's pool behind a gap, so that of 256 batches that voters handed over, only the first got in. Now a block takes 16 of a bank's batches until a
quorum holds them, and relayed batches have a reserve (`eec28b9`). The next run had two changes, both in its first 25 s, and the small bank's p99 was 69 ms
against 61. An honest stream of single-transfer batches pays for it with one more trip.

**Stalls that were not ours.** Calm runs began to show waits of 150 to 300 ms in their first seconds, and we suspected the
gateway's new index. But they came exactly two seconds apart, with no pause of the JVM, and only after `bench` had stopped the
host's gateway processes. That is the rhythm in which a Linux guest hands freed memory back to its host. With a warm-up of 40 s the longest wait was 73 ms.

**Padding was counted on a timer,** so blocks that became final between two ticks were missed. The scenario passed by its
timing, and failed when an unrelated interval changed. It is now counted where a block is voted for.

**Single-transfer batches were bound by packets.** We expected signatures to be the limit, spread one bank's checks over
five threads, and got 60,000/s through at a p99 of 1.1 s. Signatures then took 2.1 of a member's eight cores, and reading
the network took 2.7, because a gateway sent each full batch the moment it was signed. Small batches now leave together, and the
p99 is 145 ms.

A cheaper check was worked through on paper: a bank's newest signature vouches for its whole hash chain, so a member could
skip the rest. Then a block could hold batches that are not signed, and the leader, the voters, relays and watchers would
all need the same rule for where a run may be cut. It was not built.
