# A blackout: less to replay, and a quorum first

**The 10 s are still missed,** and waits do not come back down between the drill's rounds. One cause is [fixed](bugs/young-ledger-replays-everything.md).
A new order of starting was built, measured and not kept.

All runs are `blackout --together --cores-per-host 6 --gateways 2 --banks 10 --rate 20000`, on six cores of a 32-core Intel Xeon virtual machine. Its other cores, which ran the callers,
were at a load average of 110 to 500, and shared caches and the disk. So compare the rows with each other, and not with other entries. No run had a wrong answer, and each ended with unfinished transfers.

| Build | Last bank, s | CPU-seconds by then | Last gateway writing, s |
|---|---|---|---|
| `3fb22877` | 19.4, 24.5, 36.6 | 112, 143, 216 | 17.0, 21.5, 22.6 |
| The same again | 17.0, 35.0, 33.0 | 96, 197, 166 | 15.4, 20.8, 26.8 |
| Earlier snapshots, kept | 14.7, 23.2, 24.0 | 84, 121, 130 | 13.4, 21.4, 20.2 |
| And a quorum first, for up to 10 s | 13.2, 50.0, 18.7 | 67, 270, 103 | 11.9, 21.7, 18.1 |
| The same for up to 15 s, with smaller pools. Other work ran on the six cores too | 15.2, over 60, 13.7 | 76, 285, 67 | 13.7, 23.6, 13.5 |

The third rounds of the last two rows began so late that the callers were finishing or gone.

## Where the time goes

Six cores give 60 CPU-seconds in 10 s. The start command leaves most of them idle for about the first second, and the 11 JVMs then use about 2 each until they listen.
A profile of the first 11 s of five members and two gateways, which loaded snapshots, gave:

| CPU-seconds | A member | A gateway |
|---|---|---|
| The two compilers | 2.6 | 2.8 |
| The snapshot: hashing 1.0, reading and unpacking 0.7, the directory 0.2 | 2.1 | |
| Replay | 0.1 | |
| The signing record | 0.3 | |
| The main thread and native libraries | 0.6 | 0.6 |
| The threads of the ledger's sockets, with what runs on them | 1.4 | 2.0 |
| HTTP | | 2.1 |
| **In all** | **8.5** | **8.3** |

So checking a snapshot's parts at their first use could save a quarter of a member's start at most, and holding calls unread a quarter of a gateway's. Neither was built.
Nor is a writing gateway the end: the drill wants an answer within a second, behind the callers' backlog, which cold processes work off slowly.

## A quorum first

In [the patch](quorum-first.patch), the start command on a host with more processes than cores launches only a quorum and the gateways. The others follow once those leave cores idle, or after 15 s.
Its tests were written and never run. In the first round the gateways wrote 1.5 s sooner in one run, and no sooner in the other. The second round was worse both times:

- The late processes start in the middle of the backlog, and had no state yet when the first round ended.
- Views went to members that had not been launched, once for 1.4 s.
- With 15 s, a member was complained of as silent. The start command must not cost a bank its seat.

Holding back only standbys and watchers has neither of the last two faults, and was not tried.

## Flags

These are single restarts with a quorum first and no load, in this order.

| Flags for all processes | Last bank, s | CPU-seconds |
|---|---|---|
| As they are | 9.8 | 47.7 |
| Pools for one core | 9.3 | 44.6 |
| That, with the quick compiler alone and native SHA-256 | 8.5 | 38.2 |
| Pools for one core, a watcher's late compiling, and the class archive not relocated | 8.1 | 36.2 |
| As they are | 9.6 | 45.7 |

So on this machine seven idle processes need nearly all of the 10 s. None of these flags was kept: the first is close to the noise, and [the minute after](warm-soon.md) pays for the others.

## The slower `up` of 5.0.0

[Its 0.9 s](cost-of-5.0.0.md) have one suspect, from reading alone. A gateway now opens only once it knows whether the horizon of ids is in force, which takes a proven roster. That wait keeps an expired id from being paid.
