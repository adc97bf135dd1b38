# Each pacs.008 during the marking did all of it again

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** Calls that came while a bank marked 100,000 agents hung its gateway for 60 s.

**Cause.** Every request that needed a claim ran the whole marking, on an HTTP thread.

**Fix.** A gateway has one attempt at a time, on threads of its own. A request waits for it until its own timeout, and is then `PDNG`.

**Test.** `AgentMarksTest.aBankThatHadNoRoomAtItsUpgradeMarksItsAgentsOnceItHas`. Its 16 calls marked 16 times without the fix.
On a ledger of 2.0.0 with 100,000 agents and 32 callers, on a busy machine, the longest call with a timeout of 2 s took 24.9 s before and 3.2 s after, in one run each.

**Cost.** None known.
