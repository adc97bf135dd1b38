# A standby that was frozen half of the time took a better member's seat

**Found by** an independent test of the core, on real processes.

**How it showed.** The only standby was frozen for 3 s in every 6 s, and replaced a member whose syncs took 80 ms.

**Cause.** After a gap of 2 s the standby's record began anew, so it was judged by its last two good seconds.

**Fix and cost.** Only its first answer begins a record, and its gaps go into [the account of outages](../outages.md).

**Test.** `RepeatedOutagesTest.aWorseStandbyNeverWinsOneSooner`.
