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

The last two rows are a real trade-off. A window that shrinks and never reopens serves the small bank best. But it
settles just wide enough for the load, so each snapshot builds a backlog, and fair queueing puts all of that on the
largest bank. We chose the steady rate: overload begins at 25 times the design's peak, and both versions miss the small
bank's target of twice its calm p99. Reopening only after a second without a backlog might give both, and was not tried.

## What went wrong on the way

**Fetching fed the overload.** With one transfer to a batch on a crowded machine, a batch that was only waiting for its own
signature check counted as missing. It was fetched, checked a second time, and held against its bank, and each arrival
rescanned every incomplete block. Offered 20,000/s, the p99 stayed above 3 s and the leader relayed for a bank 80 times.
After `918b3ee` the same run worked off its cold start and ended under 100 ms, at a higher load average.

**A cold start made every bank look guilty.** Three members that fell behind together fetched whole blocks, and the leader
relayed for all 30 banks. A request that names more than ten banks now counts against none.

**A starting gateway is still taken for a cheat.** Its first batches reach some members before it has connected to the
others, so its bank is relayed for ten seconds. That costs nothing at 60,000/s, and starves a bank that sends 300,000/s.
Excusing the opening batch cut the count only from about 30 banks to 18. Forgiving every first offence let a bank that
really leaves members out depose the leader, which a scenario caught. Neither was kept. At 1,300,000/s the largest bank
also climbed the whole ladder of holds once, and that is the 3.0 s in the table.

**Padding was counted on a timer,** so blocks that became final between two ticks were missed. The scenario passed by its
timing, and failed when an unrelated interval changed. It is now counted where a block is voted for.

**Single-transfer batches were bound by packets.** We expected signatures to be the limit, spread one bank's checks over
five threads, and got 60,000/s through at a p99 of 1.1 s. Signatures then took 2.1 of a member's eight cores, and reading
the network took 2.7, because a gateway sent each full batch the moment it was signed. Small batches now leave together, and the
p99 is 145 ms.

A cheaper check was worked through on paper: a bank's newest signature vouches for its whole hash chain, so a member could
skip the rest. Then a block could hold batches that are not signed, and the leader, the voters, relays and watchers would
all need the same rule for where a run may be cut. It was not built.
