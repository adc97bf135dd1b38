# Service did not resume within 10 s of a blackout on shared machines

**Found by** the fault runs, and again by a model-run record of clients' requests.

**How it showed.** With 7 members, 7 standbys, 10 watchers and 4 gateway processes on eight cores, the last bank paid 11 to 24 s
after five members answered. `chaos` on twelve cores took 12.4 to over 21 s.

**Cause.** There were three. [The third](bugs/abandoned-calls.md) has its own entry.

1. *Every process did everything at once.* Standbys and watchers took 60% of the machine, and service needs neither. They loaded, warmed up
   vector hashing, and made most of some 2,500 TLS connections in cold code, whose other ends were the members. A member's replay needed 0.3 s
   of its execution thread, and took 13 s by the clock.
2. *Snapshots were spaced for 15 million accounts,* whatever the size of the state. A ledger of small blocks could have thousands to replay, and the
   members of a fault run had seldom any snapshot at all.

**Fix.** Work that no payment waits for waits itself, for a bounded time: `QuietStart`. It needs no message and no knowledge of hosts, because a
call is the signal. A node that is dialled answers, so a standby that was just seated is never held back, which is what sank
[the turns](cheap-start.md). It takes more than f callers to wake one, since a wiped member dials everybody, and watchers may have survived.

And the span between snapshots now shrinks with the state, down to a twelfth, at the same bytes written for each operation. Raising
`Work.PER_BLOCK` was rejected on paper: it would have left a small ledger with 625,000 operations to replay.

| The 28 processes, killed twice for each build | Last bank, s after five members answer | CPU-seconds by then: standbys and watchers | Members | Gateways |
|---|---|---|---|---|
| Before | 17.7, 19.3 | 114, 123 | 50, 51 | 26, 29 |
| With both changes | 7.1, 6.2 | 46, 42 | 40, 34 | 22, 19 |

That ledger has about 600 blocks, so the gain is the quiet start's. What standbys and watchers still use is mostly their JVMs' start.

**Tests.** `QuietRestartTest` on real processes, `QuietStartTest`, `DeliveryTest.aNodeThatIsNotWantedIsDialledOnlyOnceItHasDialledIn`,
`BlackoutTest` and `SnapshotScheduleTest`.

**Cost.** After a blackout, standbys and watchers are ready up to 12 s later, so a seat that is free then is filled later. If the ledger stays
down, a standby that has restarted answers no read for 12 s, where it was 5. A small ledger's members write up to twelve times as many
snapshots, each of a small state.

## What remains

It is not closed. These are all the runs of `chaos` that were made, with the longest wait after each episode that restarts the members.

| Build | Cores | Seed and episodes | Waits, s | Broken |
|---|---|---|---|---|
| Before | 8 | 21, all | Over 20 | `SERVICE_RESUMES` |
| Quiet start, and members' snapshots | 8 | 11, four kinds | 10.8, 19.9, 68.7 | That, and a cheat replaced after 35 s |
| And the watchers' links, under a profiler | 8 | 11, `blackout` | 6.4 at most, in three | Nothing |
| And abandoned calls refused | 8 | 11, four kinds | 8.7, 19.2, 12.4, 20.5, 10.1 | `SERVICE_RESUMES` |
| And standbys' snapshots, as all below | 8 | 11, four kinds | 11.3, 9.0, 6.7, 19.0, 15.6 | `SERVICE_RESUMES` |
| | 8 | 12, four other kinds | Under 4 | Nothing |
| | 12 | 21, all | 6.3, 5.5, 7.9, 3.9 | Nothing |
| | 12 | 11, all | 6.1, 7.0, 6.1, 11.6 | `SERVICE_RESUMES`, for one bank |
| | 12 | 12, all | 9.2, 8.6, 7.4 | Nothing |
| | 12 | 13, all | 6.0, 6.0, 5.6 | Nothing |
| And snapshots after 512 blocks, and a quiet start that ends without a quorum | 8, at a load average of over 200 on the machine | 11, four kinds, for 150 s | 18.7, 24.3, 28.7 | `SERVICE_RESUMES` |

In the misses that we read, members had their state after 3 to 8 s. Then several cold leaders lost their views, at one to three seconds each, and
a bank's two gateways took it from each other. Neither was changed. In the last run the callers stood still for 12.7 s before any fault, so it cannot be compared with the others. In its
longest wait, members replayed 341 blocks in 5.3 s, and then five views ended in 8 s, one of them a proven cheat's. `testkit/drills/hosts` needs 32 cores, and was not run.

A ledger of 15 million accounts kept its spacing, so a light load could leave its members over 4,096 small blocks to replay. They now write at the first tick
after 512, which is every 8 s under a steady load, as in a burst. `BlackoutTest.soDoThoseOfALargeLedger` failed before and passes. The cost is about three times the snapshot
writes at 20,000/s, by arithmetic: 75 to 255 MB every 8 s.

That is no whole cure. At 165 blocks a second, a tick and the writing still leave up to about 1,700 blocks, and at the test's 5 ms each those take too long:
`alsoJustBeforeTheirNextSnapshotIsWritten` is expected to fail. A shorter tick would write more than a burst does, for ever, and was not built.

With three members, three standbys and two watchers started after a blackout, and so no quorum, the watchers had a member's proof of a cheat 14.5 s after the start.
With all started again, a standby had the cheat's seat after 12.0 s.
