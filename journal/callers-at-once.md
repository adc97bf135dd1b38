# When everyone calls at once

## The problem

A member that restarts, or a standby that takes a seat, is called by every gateway within a quarter of a second. A thousand
banks with spares make 6,000 connections. The lobby admitted 2,000 handshakes and then 250 a second, so we expected 16 s.

`CallerStorm`, in the transport's tests, times it on real sockets, with a cold JVM as the node and all callers at one address.
It was worse than the sum: the lobby also had room for only 2,048, and threw out callers whose handshakes it had paid for.

## The options

| Option | Verdict |
|---|---|
| Scale the ration by the roster | Not built. Strangers could then keep several cores busy for good |
| **A proved key gives its token back** | Kept. Strangers have the same 250 a second, and the roster comes in as fast as the lobby works. A bank's refunds are limited, since a bank may lie |
| Serve the roster's addresses first | Not built. A node often calls from another address than the one at which it listens |
| **Serve by the caller's claim, while the ration is at least half full** | Kept. A false claim spends the ration, and then all are alike again |
| Have spares pause longer before they dial | Not built. It would slow a takeover at any size. A spare says what it is in its first six bytes |

An order means nothing if all callers are handed to the lobby's threads at once, so only sixteen are. Arriving gateways also
shared one lock with the nodes, under which each counted all the others. Each bank now has its own.

## The result

On a shared 32-core machine with three to four times as many busy threads as cores, one run each, before the banks had their own locks:

| 1,000 banks | Another node waits | All writers | All gateways | The lobby's CPU |
|---|---|---|---|---|
| Before | 22 s | 47 s | 47 s | 30 s |
| After | 0.2 s | 2.4 s | 4.5 s | 6 s |
| Before, still busier | 23 s | 322 of them in 120 s | | 47 s |
| After, still busier | 0.2 s | 16 s | 26 s | 8 s |

On a quiet 32-core AMD EPYC, with those locks. The node's threads are sized for eight cores, and it has no ledger behind them:

| Banks | Another node waits, ms | All writers, s | All gateways, s | The longest wait for the thread of ordering; of results, ms |
|---|---|---|---|---|
| 1,000, three runs | 17, 119, 85 | 1.3, 1.1, 1.2 | 2.6, 2.4, 2.6 | 20, 10, 8; 32, 36, 23 |
| 3,000 | 72 | 2.6 | 5.9 | 10; 26 |

A handshake takes the lobby about 1 ms. The largest roster needs more than the 20,000 files that a process could open there, so
only `DoorTest` has 4,096 banks.
