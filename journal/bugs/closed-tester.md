# Closing one empty account stopped every new agent of a bank

**Found by** a model-run test of the second round of fixes to pacs.008.

**How it showed.** A bank closed the empty accounts that nobody there had opened. Every agent that it had not yet claimed was then
`PDNG agent_not_registered`, for good.

**Cause.** The first tests of every [claim](../moved-debtor.md) came from one account with a fixed number, and a closed account never opens again.

**Fix.** That account says nothing, so on `payer_closed` the claim goes on to the next of a series.

**Test.** `OneBankPerMessageTest.aBankThatClosesTheAccountOfItsTestsGoesOnClaiming`.

**Cost.** For each closed tester, a new agent waits for one more certificate and adds one more set of declined transfers.

A closed mark of the agent itself is [another bug](closed-mark.md).
