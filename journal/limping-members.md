# A member that limps gives way to a sound standby

## The problem

On [separate machines](national-on-machines.md) other tenants took up to two cores from a member. One was up to 1.8 s late for over a minute, and kept its seat.
The judge asked whether a member's results were over 250 ms late for a net 30 s. A member that is stopped for 20 to 160 ms at a time never is, yet
banks wait for it whenever one other member is down. Nor did anybody know whether a standby was any better.

And a third failure within 6.7 s of two others stopped a ledger of seven beside three ready standbys, since every silent member got its 6 s.

## What is measured

| Option | Outcome |
|---|---|
| When each COMMIT arrives, against the other members' | Rejected on paper. A lying leader can hold one member's blocks back by less than it would doubt, and liars that withhold votes make it wait for the farthest honest member. An allowance for both hides most stops of 90 ms on the national sites |
| **The gaps between heartbeats, with the syncs that they state** | Chosen. No third party can hold them up, they need no traffic, and they are sent already |
| **And the median lag of results, beyond twice the longest round trip and 60 ms** | Kept beside it, for a member whose ordering thread runs while execution does not |
| A gap against the member's own usual gap | Rejected on paper. Under a CPU quota with a period of 100 ms every gap is 100 ms. The configured interval is used |

A member limps if the 90th percentile of two seconds exceeds 20 ms plus twice that of the (f+1)th most punctual. The median member would be the safer yardstick on a crowded
machine, but then four slow disks of seven would stay, which `SwapsAndDisksTest` forbids. The patience of 7.5 s is a quarter of `slowness_millis`, so ledgers that exist need no
proposal. It is never under f+1 turns, so that liars who lead in a row cannot use it up.

## How standbys are measured

| Option | Outcome |
|---|---|
| A standby's own word, in the roll call | Rejected on paper. It cannot see its network |
| The height in its attestation | Rejected on paper. A standby that follows a limping member would seem to limp |
| Questions only while a member is in doubt | Rejected on paper. A swap after half a second has five answers, which miss a quarter's stops about one time in three |
| **A heartbeat of epoch 0 every 100 ms, echoed with the time of a sync** | Chosen. Release 5.0.0 reads it, and does not answer |

A standby of 5.0.0 therefore replaces only a member that is later than `lateness_millis`, as it did before.

An idle standby may seem sound and limp once it sits. So a swap for slowness takes no node on probation, which lasts 160 s after one such loss, 43 minutes after two, and 11 hours
after three. With one standby, and a seat that makes every holder limp, there were three swaps in seven simulated minutes.

## What failed on the way

| First version | What showed | Now |
|---|---|---|
| A pause's gap counted like any other | Pauses of 5 s and restarts in turn cost a seat (`SwapTest`) | A gap of 2 s is a pause. For 10 s after it, lateness counts at a quarter of the pace |
| The stated syncs always counted | They include the wait in the member's queues, so a pause of 2 s counted for 6 s more, and the same test failed again on another schedule | They are left out for twice the length of a long stall |
| The lower quartile of the lag | A member that keeps crashing was never replaced | The median |
| Lag counted only if the member had signed within 2 s | One whose execution was starved signed every 4 s, and stayed | Within three quarters of the patience |
| A standby that was behind answered "2 s" | Every standby limped for 10 s after its start, and seats were badly spread (`SpreadTest`) | It does not answer, and its record begins anew after a pause |
| Any standby twice as punctual would do | On real processes, one that limped replaced a member that limped more | It must be sound, unless the member is later than `lateness_millis` |
| A member's attestation stood for its vote for 2 s | One of four died as it complained, the swap went to a standby that another did not hear, and the ledger stopped (`SwapsAndDisksTest`). The check for that had passed by its timing | A member that refuses connections or has missed three heartbeats is not counted on |

## With no vote to spare

A member whose port refuses is complained of after a twelfth of `silence_millis`, once f members and at least two are out. A lost connection would not do as the sign, since a
pause of 3 s closes it too.

With four seats, one stopped member leaves no vote to spare. It still gets its 6 s, since every restart would otherwise cost a seat, and one of the bank's twelve epochs.

## Figures

`sites reference --rate 20000 --accounts 1000000 --seconds 60 --fault kill --at 20`, without and with `--limp 2`, in turn on a quiet machine of 32 cores, under version 4. Waits are in ms.

| | Sound members | Two limp |
|---|---|---|
| The worst bank's p99 | 115, 101, 112 | 116, 121, 119 |
| Median | 42.1, 42.1, 42.8 | 42.3, 42.6, 42.3 |
| The longest wait | 223, 207, 217 | 212, 242, 279 |
| The first that limps is replaced after | | 7.9, 9.3, 9.4 s |
| The second | | 33.8, 35.3, 35.3 s |
| The killed leader is replaced after | 6.4 s each | 0.8, 1.0, 1.0 s |

The medians of the first row are as 1.06 to 1. The kill and the swaps set that row in both columns, since a typical quarter second's p99 was 50. While two limped it was about 80 to 100.
The earlier judge was not timed in this drill. The second swap waits for the rate of version 4, and version 5 allows f+1 at once.

`CalmSeatsTest` with `-Dcalm.minutes=60` simulated an hour with seven members and three standbys, twice: with the noise of [noisy members](noisy-members.md) and with crowded members.
No seat changed hands. [Runs on separate machines](national-wait.md#both-deployments-under-version-5) came later. Of nine cases of `LimpingTest` that were run on the earlier judge, eight failed.

### An hour on real processes

`sites reference --rate 1000 --accounts 1000000 --seconds 3600` ran once, on 13d5c89d, and **failed: five seats changed hands.** We had guessed that eight cores would carry it. The ten nodes, the delay lines and the load took 7.5 of them, on a machine whose other cores were overloaded. So it was no calm hour.

| Seconds | Median wait of a typical quarter second, ms | Longest wait, ms | Swaps |
|---|---|---|---|
| 0 to 100, while all were still compiling | 2,023 | 21,711 | 3 |
| 100 to 300 | 102 | 1,541 | 2 |
| 300 to 3,600 | 73 | 2,548 | 0 |

All 3.6 million answers were right. The swaps did not churn, since none came in the last 55 minutes. But members that all starve do not starve evenly, and some are then judged slow. An hour on a machine with cores to spare has not been run.
