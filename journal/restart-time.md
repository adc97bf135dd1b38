# Where a restart's seconds go

## The problem

Service must resume within 10 s of a quorum's return. After power loss on every machine it took 11.4 and 12.8 s from
the start commands, and a standby that was started 5 million transfers behind took 17.6 s.

We suspected the protocol: dialling, the restart check and view timeouts. The logs say otherwise. From the moment that
the fifth member has its state, a new view is open within 0.6 s. All the rest passes before that.

We started one member alone on four cores, with 15 million accounts and a million transfers to replay. The machine was
heavily loaded, so CPU time says more than the clock. Of 14.2 CPU seconds, the compilers took 4.9, the thread that
loads the snapshot 3.2, and execution only 0.9. In a second start the loading thread took 0.5. We put the difference down
to touching fresh memory, which is slow in a virtual machine until the host has backed it.

## What changed

| Cause | Change |
|---|---|
| Loading touched twice the state's size: empty pages, all on one thread, and a buffer for each chunk | A chunk is exactly one page, so the buffer becomes the page. Several threads read and hash |
| A node loaded its own old state before it could fetch a newer one, and one with an empty disk first built the genesis | Loading runs in steps between the transfer's messages, and starts over if a newer snapshot arrives |
| One thread hashed every arriving chunk, which was nearly half of its work | The chunks that are waiting are checked together on several cores |
| The JVM touched its whole heap and loaded its classes before it listened | It touches the heap afterwards, and has a cache of classes |

These landed together with faster execution, so we cannot say how much each gained.

| Considered | Why not |
|---|---|
| More frequent snapshots | Replay is now 0.7 to 1.5 s of a restart, and members already write 255 MB every 16 s |
| Replaying balances only, with no results or feeds | Those are about a third of replay, and it would be a second way to execute a block |
| Hashing the state once, after the replay, and not while loading | Damage would reach execution before it was noticed |
| Leaving out the vector hashing's warm-up | On a loaded machine the runs differed more among themselves than with and without it |

## What it came to

| Seconds from the start command, at 60,000/s | Before | One quiet machine | Ten machines in four sites |
|---|---|---|---|
| Every node is started | 11.4 and 12.8, after a power loss | about 5.9 | 5.7 |
| Exactly five, one 5 million behind | 9.9 to 12.8 | 5.9 | 8.6 |
| Five after an outage in mid-swap | | 4.9 | 9.4 |
| A standby 5 million behind | 17.6 | | 6.9 |
| A standby with an empty disk | 14.3 | | 5.3 |

Each new figure is one run. We aimed for 6 s, and a bare quorum on separate machines misses that, because it waits for
the slowest of five. In the 9.4 s, that member took 3.7 s until it listened, 2.0 to load, and 2.2 to replay 4,480
blocks; the swap and a change of leader took the rest. In the 8.6 s, the one behind listened after 3.0 s, had the state
after 7.1, and replayed for 1.1. The largest part is now the start of two JVMs, the command's and the node's.

The fault run then cut the power of machines that each held a member, a standby and four gateways, and service took
17 s, twice. That is worse than before, and misses the promise. By then swaps had put two seats on the weakest machine.
Its logs show no single stall: the fifth voter listened after 9.9 s, had loaded after 13.1 and had replayed after 16.7,
each step two to four times slower than alone. [What mended that](crowded-restart.md) has its own entry.

The drill misled us twice. One stopwatch watched a node that had become a standby, so the "about 5.9" is from the logs.
And a standby holds only every third snapshot, so the one that served wrong data was never asked for a chunk. All
standbys are hostile now. Repeating that after several swaps showed that an empty node, which knows only the founding
roles, fetched from the members in office as if they were standbys. It now goes by the handovers. That repeat is void
as a measurement: the benchmark sent one bank's transfers to its spare gateway, and they never finished. On a fresh
cluster the case took 6.8 s on one busy machine, where the p99 went from 32 to 39 ms, and 8.2 s across sites.

## A member that stays behind

A member was seen to follow the chain on fetched blocks and sign no COMMITs. Once fetching had supplied a block, it went
on for as long as any certificate was ahead. It now stops at the source's tip, and begins again only when ordering has
stood still for 0.1 s. We could not make the old rule stick in the simulator, with late votes, late messages of every
kind or late batches, so we do not know that this was the cause. `commit_lag_ms` in a member's status now shows who
signs, and the drill times a member's return by it: 1.2 s after a pause of 5 s, and 7.0 to 10.6 s after a restart, or up to 18.6 s
while two liars kept their messages from it.
