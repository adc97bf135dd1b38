# One account of outages judges members and standbys

## The problem

An independent test of the core found three faults that fell between the counters of [the judge](limping-members.md). A member that was [frozen for 4 s in every 7](bugs/frozen-member-keeps-its-seat.md) kept its seat,
though one that was frozen for 1.2 s at a time lost it. A standby that was [frozen half of the time](bugs/freezing-standby-passes-as-sound.md) won a seat. And a [second restart](bugs/second-restart-has-no-warm-up.md) got no time to warm up.
Each counter forgave every long outage by itself, so the worse fault was the one that went unpunished.

## The design

`Outages` records the stretches of a second or more in which a node did not beat or answer, over two minutes. No third party can hold those messages up.

| Option | Outcome |
|---|---|
| One balance for all lost time, paid off slowly | Rejected on paper. The measure of lateness charges about 2 s for any stall, so the noise of a calm machine would add up to swaps |
| Only the sum over two minutes | Rejected on paper. Freezes of 4 s in 7 would keep a seat for 35 s, and freezes of 1.2 s for 10 s |
| Forgive the first outage wholly | Rejected on paper, for the same reason |
| Complain of repeated outages as absence | Rejected on paper. An absent member goes to any standby, though this one mostly votes and the standby might be worse or expose a site |
| Scale the periods by `absence_millis` | Built, and changed. The complaint is of slowness, and a ledger that has raised `slowness_millis` expects fewer of those |
| Hold several outages against a standby for 30 s | Built, and shortened to 20 s. On starved real processes a standby that had stopped freezing was once not seated within 40 s |
| **An outage counts as limping, but for at most four fifths of the patience. And 20 s of outages in two minutes are slowness** | Chosen |

So there are still two time scales, and the counters of silence and absence remain for a member that is simply gone. The quarter pace after a pause, and the standby's fresh record after one, are deleted.

`RepeatedOutagesTest` sweeps five lengths from 1.2 to 5.5 s and periods of 2.1, 7 and 20 s, for a member and for a standby.

## What it changed in other tests

`SwapTest.shortPausesRestartsAndOutagesCostNobodyASeat` had one member out for 36 s of 52, and required it to stay. That is the bug. Its four rounds are now a minute apart.
`SpreadTest.noSeatMovesToAStandbyThatKeepsFallingBehind` required a standby to be seated within 5 s of its fourth freeze. It now requires that none is for 15 s, and that it is within 25 s.

## The cost

Two pauses of about 5 s within a few seconds of each other now cost a seat, if a sound standby waits. After one outage a standby waits 10 s, and not 2, before a seat moves to it for slowness or crowding.
