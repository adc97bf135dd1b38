# A live return was cancelled with `DS02`

**Found by** a model-run test of the gateways.

**How it showed.** Two returns waited behind one whose gateway was lost. The second cancelled the lost one, and 50 ms later the first.

**Cause.** The 7 s were counted once for all the claims ahead, though all but the first had themselves been waiting.

**Fix.** Each claim gets 7 s from when it is first.

**Cost.** A return behind several lost claims waits 7 s for each.

**Test.** `FinalStatusesTest.returnsThatWaitBehindALostOneDoNotCancelEachOther`. Its first form passed without the fix, since a simulated return pays within 50 ms. It now pauses that return's gateway for 4 s.
