# Closing one empty account stopped every new agent of a bank

**Found by** a model-run test of the second round of fixes to pacs.008.

**How it showed.** A bank closed the empty accounts that nobody there had opened. Every agent that it had not yet claimed was then
`PDNG agent_not_registered`, for good.

**Cause.** The first tests of every [claim](bug-moved-debtor.md) came from one account with a fixed number, and a closed account never opens again.

**Fix.** That account says nothing, so on `payer_closed` the claim goes on to the next of a series.

**Test.** `OneBankPerMessageTest.aBankThatClosesTheAccountOfItsTestsGoesOnClaiming`.

**Cost.** For each closed tester, a new agent waits for one more certificate and adds one more set of declined transfers.

**Still open.** A bank that closes an agent's own mark before the claim is finished can never finish it, and the mark defeats every other bank.
Nothing is paid, and the agent must name its bank. The deciding tests would have to come from the tester, after a proof that the mark exists. That was not tried.
`OneBankPerMessageTest.aBankThatClosesTheMarkOfAnUnfinishedClaimStillPays` is a known bug.
