# A bank with no room for accounts at its upgrade never marked its agents

**Found by** a model-run test of the claims to debtors' agents.

**How it showed.** The bank logged one error. After its quota was raised, an agent moved, and the new bank paid a message of 2.0.0 again.

**Cause.** The upgrade counted as recorded although the openings were declined, and their ids were used up.

**Fix.** It counts only once every mark is open. The gateway tries again under new ids each minute, and before any claim.

**Test.** `AgentMarksTest.aBankThatHadNoRoomAtItsUpgradeMarksItsAgentsOnceItHas`.
