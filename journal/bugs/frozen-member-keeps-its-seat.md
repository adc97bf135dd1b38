# A member that was frozen for most of the time kept its seat

**Found by** an independent test of the core, on real processes.

**How it showed.** One of four members was frozen for 4 s in every 7 s, and still sat after 105 s beside a sound standby.

**Cause.** Any message wiped out the silence, absence was paid off four times as fast as it grew, and a gap of 2 s counted as no lateness and slowed that count for 10 s more.

**Fix and cost.** [One account of outages](../outages.md).

**Test.** `RepeatedOutagesTest.aWorseMemberNeverKeepsItsSeatLonger`.
