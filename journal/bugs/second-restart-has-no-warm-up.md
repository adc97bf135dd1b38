# A second restart within two minutes got no time to warm up

**Found by** an independent test of the core, on real processes.

**How it showed.** A member was restarted 40 s after all had been, was slow while it was cold, and lost its seat within 18 s.

**Cause.** Every lost connection passed for a restart, so the warm-up had to be rationed to one in two minutes. It also began when the connection was lost.

**Fix.** A restart is a lost connection followed by a refused one, or by the question that each new life asks about what it signed. `WarmUp` counts only time in which the member beats, and allows three in two minutes.
[The account of outages](../outages.md) bounds a loop of crashes. The first version evicted a member that was slow for 28 s of its 30, since the measure of lateness trails by 2 s. So it waits 3 s more.

**Cost.** A member that stays slow after a restart keeps its seat 3 s longer.

**Test.** `RepeatedOutagesTest.aMemberHasItsTimeToWarmUpAfterASecondRestartToo` and `butRestartsDoNotKeepASlowOneSeatedForEver`.
