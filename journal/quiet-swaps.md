# What made a dark site's swaps hurt

## The problem

On the national sites at 200,000/s, replacing three dark members kept waits over 200 ms for a second, and they reached 400 ms.

## In the simulator

Thirteen members on those sites, five banks at 200/s each, no CPU time, and site a paused. Cells are seeds 1, 2 and 3.
The longest wait just before the swaps is about 143 ms.

| | Epochs | Longest wait, ms | For how long some wait was over 200 ms |
|---|---|---|---|
| Release 3.0.0 | 3 | 326, 313, 205 | 140, 110, 30 |
| One act for all three swaps | 1 | 298, 312, 202 | 110, 110, 10 |
| And no view change after it | 1 | 215, 217, 201 | 30, 40, 10 |

The view change was on nobody's list of suspects. The block that is proposed ahead has batches, so it bound its leader to be heard every 30 ms.
A far leader enters the epoch after the others. Until then it sends void blocks of the old epoch, which they drop, and so it sends no beats.
An epoch's first block now binds nobody. A leader that dies just then is found by the ordinary timeout. Our first tests of this passed without
the fix: they held back the COMMITs, and the leader had the handover from a peer's offer of blocks.

**One act makes at most f swaps,** so those who stay are a quorum and nobody waits for a cold newcomer. A member waits up to 600 ms for a
complete act, and not at all if it complains of one member or there is one standby. Two members down are likewise replaced in one epoch.

What is left, 75 to 85 ms over the wait before, is the [three trips](change-of-epoch.md#the-floor) of an epoch's end. That is a
thousandth of a minute's transfers, so we left it.

## What the simulator cannot show

These came from reading the path. Sizes and times are for 1,000 banks. Times are medians of 21 in a cold JVM on a very busy machine,
so they give only the order. None has been measured as a gain in waits.

| At each swap | Before | Now | Cost |
|---|---|---|---|
| Each member wrote its pinned roster on the execution thread | Two syncs, 5 ms | On another thread, unless a key changed | A crash may leave the last committee in that file |
| Each member and gateway built the roster's indexes again | 7 ms | 0.01 ms | None |
| Each gateway fetched the roster | 176,973 bytes | 1,125, for a question of 1,064 | Both ends hash the pages when banks or nodes change |
| Each gateway dialled the newcomers, which meanwhile fetched all batches from the leader | At the handover | As soon as a member is gone | From then on, idle connections to every standby |

None of them sends anything while the seats are filled, or touches a read of a balance. A planned swap and a larger committee give
gateways no warning, so they still dial at the handover.

For the roster, a node could have kept recent rosters and sent true differences. Pages of 32 need no memory of the asker, and also serve one that
starts from the genesis or from an old file.

## On real JVMs

`testkit/drills/sites national --rate 20000 --fault dark` on one 32-core machine, three runs with the changes switched off and three with them, in
turn. The machine was saturated, with medians over 300 ms, and its host withheld up to 16 cores. So the waits say nothing. The three swaps took one epoch in every
run with the changes. Without them they took three, over 2.4 and 3.2 s, and none came in the most starved run. No answer was wrong.

## On real JVMs the swap got worse

With all of these changes, and those to ordering and to gateways' threads, the median fell and the tail rose. These are runs in turn of
`sites reference --rate 60000 --seconds 25 --standbys 1 --fault kill --bench='--warmup 30'`, on one machine of 32 cores, of which the host
withheld 0.9 to 2.8. No answer was wrong or missing.

| ms | 3.0.0 | 29b7240c |
|---|---|---|
| Median | 67, 63, 67 | 51, 49, 55 |
| The worst bank's p99 | 135, 134, 127 | **212, 155, 244** |
| The highest p99 of a quarter second, at the kill | 140, 154, 155 | 117, 123, 142 |
| The same at the swap | 199, 164, 183 | **344, 226, 344** |
| The longest wait | 210, 174, 193 | 384, 261, 419 |
| A member's cores | 1.96, 2.05, 1.99 | 1.96, 1.98, 2.00 |

The two worst runs had a second view change, for withholding, which 3.0.0 never had.

### The trace

We had guessed at the way in which gateways' loops are placed on threads. Marks on each step of each batch and block, with samples of
every task that took over 3 ms, showed two peaks instead.

| When | Wait from signing, p90 | Cause |
|---|---|---|
| At the epoch's end | 113 to 146 ms | Three trips, a first block that takes 16 to 24 ms to execute, and code that had never run |
| 200 to 400 ms later | 120 to 177 ms | Each bank's witness went through its whole window for each signer of the handover, and eight banks now share a thread |

An end is now compared only with the heights above it, and a process has one witness, on a thread of its own. With both, the longest wait was 134 and
132 ms, against 208 to 304 in five runs before. Those runs had free syncs and were not in turn, and the two changes were not timed apart.
On that crowded machine the gateways still have a p90 of 80 to 100 ms for 300 ms after a swap. Separate machines had shown only 58.

### A practice at the start

| For each member | Before | With a practice |
|---|---|---|
| Classes that the JVM generates in the first view change | 30 | Under 1 |
| The same in the first swap | 70 | 1 |
| Hot methods that it throws away for a newly loaded class | About 10 | 0 |

| Option | Verdict |
|---|---|
| More compiler flags | None keeps a branch whose lambda is not linked yet |
| A swap in the start-up cache's training | Added. It spares generating a lambda, but not linking it, and compiles nothing |
| A standby votes with a key that counts for nothing | Every gateway would have to send it every batch, for good |
| **A throwaway ledger in memory, once the state is loaded** | Chosen, for standbys. Eight rounds take 10 to 16 s, in the background |

**Members practised too at first, and their waits gained nothing.** A newcomer's queue of proposals was gone after 100 ms, where it had lasted a second.
But the two runs with it had longest waits of 438 and 215 ms, the first with two cores withheld, and the two without 134 and 132. Members took 2.3
cores against 1.85 from their 30th to their 45th second, probably for compiling the rare branches too, and 1.9 in two later and longer spans. So
only standbys practise now, which was not timed by itself.
At 200,000/s from 1,000 banks a newcomer still stands aside for 1 to 6 s, and once for longer.

### A new epoch forgot the pace

In a trace of the national deployment, blocks came every 13 ms before a swap and every 4 ms after it, just when members had a backlog
of 4,000 batches. Proposals then queued for up to half a second. A leader now keeps its estimate of the delay. Only the simulator has shown the cure.
