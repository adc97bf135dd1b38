# One liar could pass a seat back and forth between two nodes that limp

## What happened

Honest members complain of a member that limps once a sound standby waits, and they choose that standby. But a complaint names no standby, every ready standby
attests, and any member may offer the act. A liar that offered first could seat a standby that limps too, and then the member that had just left, which was on probation.

In the simulator, with four seats, two standbys and a `slowness_millis` of 10 s, the seat changed hands four times in 40 s, and the sound standby never sat. Each swap costs
the leaver's bank one of its twelve epochs. So at the default rate, two honest banks would have none left after twelve minutes.

The rules close the same hole for crowding, by refusing a standby on probation. Nothing did so for slowness, since only the honest members' choice had been tested.

## The cure

| Option | Outcome |
|---|---|
| Execution refuses a standby on probation in a swap for slowness | Rejected on paper. It would need version 5, and leave today's ledgers open |
| **A standby on probation does not answer members who complain only of slowness** | Chosen. It holds under every version, and no honest member would have chosen that standby |

It still answers while a member may no longer hold a seat or another size is ordered, since the same attestations ask for those.

A liar can still seat a standby that limps once for each probation, which grows from 160 s to 43 minutes and 11 hours. A lying standby answers anyway, and its own bank pays for its swaps.
A standby of release 5.0.0 answers too.

## The test

`LimpsAndLiarsTest`. Its first liar offered only when an attestation arrived, and lost the race for the second swap, so the test passed without the cure. One that offers every 10 ms wins it.
