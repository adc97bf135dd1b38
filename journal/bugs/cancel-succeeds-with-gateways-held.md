# `restart cancel` exited with 0 and left the gateways stopped

**Found by** a model-run test of the fixes to the ceremony, on a busy machine.

**Cause.** It restarted the bank's node, looked for progress for about 10 s whether or not the node had loaded, and took the call-off alone for success.

**Fix.** It waits while a node is loading, and then 30 s for progress. It exits with 0 only once it has started the gateways.

**Test.** `BallotsTest.aSignatureOfAnEarlierReleaseCanBeCalledOff` has the exit code, and `OutrunPlanTest` a single `cancel` that starts them.

**Cost.** On a ledger that stands still it takes 30 s to say so.
