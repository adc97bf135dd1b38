# A bank that had no room for a mark took the agent later, when it was only asked

**Found by** a model that read the claims to debtors' agents.

**How it showed.** Under a mistaken row B01 began a claim, and had no room for the mark. Once it had, a mere question made it win the agent, which its true bank then lost for good.

**Cause.** A claim counted as begun once the id of its opening was used, also if that was declined.

**Fix.** It counts only if the mark exists.

**Test.** `AgentMarksTest.aClaimThatHadNoRoomIsNotTakenUpByAQuestion`.

**Cost.** One read of an account for each such agent.
