# Service does not resume within 10 s of a blackout on shared machines

**Found by** the fault runs, and again by a model-run record of clients' requests. It is open.

**How it showed.** With 7 members, 7 standbys, 10 watchers and 4 gateway processes on eight cores, the last bank paid 11 to 24 s
after five members answered, in six runs. Other work shared those cores during them.

**Where the time goes.** Each thread's CPU time was read when the last bank had paid, in three of those runs.

| Process | CPU-seconds each | Largest parts |
|---|---|---|
| Member | 5.1 to 8.5 | The socket threads about 45%, the quick compiler 15%, and execution under 5% |
| Standby | 4.3 to 7.3 | The same |
| Watcher | 5.5 to 9.5 | The socket threads about 27%, and a fifth for warming up vector hashing and its compiler |
| Gateway | 4.3 to 7.6 | Its loops and queries about 38%, and the quick compiler a fifth |

Standbys and watchers take 60% of the machine, and service needs neither. One run made 2,504 connections, each with a TLS handshake in cold code,
of which 1,625 were still open. Links that fall silent on the starved cores are dialled again, which starves them further. Replay is not the
cause at this size: its 711 blocks took 10 s by the clock and about 0.2 s of the execution thread.

**A second cause,** at other sizes: `Work` weighs a block as 50 operations, where a cold replay costs about 300. A ledger of small blocks
can therefore have 12,500 to replay.

**To try.** Standbys and watchers dial nobody but one member, load nothing and warm nothing up until the ledger runs, they learn of a seat, or a
deadline passes. Members dial no watcher until then.

**Test.** `KnownStopsTest.membersThatShareCoresResumeWithinTenSecondsOfABlackout` shows the second cause.
