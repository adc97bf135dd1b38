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

## A member that stays behind

A member was seen to follow the chain on fetched blocks and sign no COMMITs. Once fetching had supplied a block, it went
on for as long as any certificate was ahead. It now stops at the source's tip, and begins again only when ordering has
stood still for 0.1 s. We could not make the old rule stick in the simulator, with late votes, late messages of every
kind or late batches, so we do not know that this was the cause. `commit_lag_ms` in a member's status now shows who
signs, and the drill times a member's return by it.
