# Each pacs.008 during the marking did all of it again

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** Calls that came while a bank marked 100,000 agents hung its gateway for 60 s.

**Cause.** Every request that needed a claim ran the whole marking, on an HTTP thread.

**Fix.** A gateway has one attempt at a time, on threads of its own. A request waits for it until its own timeout, and is then `PDNG`.

**Test.** `AgentMarksTest.aBankThatHadNoRoomAtItsUpgradeMarksItsAgentsOnceItHas`. Its 16 calls marked 16 times without the fix.

**Cost.** None known.
