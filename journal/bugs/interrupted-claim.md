# A claim that timed out half way left a moved agent with no bank

**Found by** a model-run test of the second round of fixes to pacs.008.

**How it showed.** An agent's first message timed out at B01 after the mark had opened. The directory then gave the agent to B04. B04 said
`PDNG ask_former_bank` and B01 said 403, also after a cancel, so the message was never `RJCT` and could not be replaced.

**Cause.** B01's mark defeated B04. But B01 now got only questions, and a question went on with a [claim](../moved-debtor.md) only for an agent from before the upgrade.

**Fix.** A question also finishes a claim whose opening's id the bank has used. It is the same claim with the same tests, so at most one bank still wins.

**Test.** `OneBankPerMessageTest.aBankFinishesAnInterruptedClaimThoughItsAgentHasMoved`. It stops the claim at that step by a frozen mark, and not by a timeout.

**Cost.** A question about an agent that the bank has not won looks up one more id.
