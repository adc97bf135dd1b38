# Closing the mark of an unfinished claim left its agent with no bank

**Found by** reasoning about [the closed tester](closed-tester.md).

**How it showed.** The agent's pacs.008 was `PDNG agent_not_registered` at that bank, and `ask_former_bank` at every other, for good.

**Cause.** A [claim's](../moved-debtor.md) deciding tests came from the mark itself, which proves that they follow its opening. A closed account cannot pay.

**Fix.** A certified `payer_closed` proves as well that the mark exists. After one, the same tests come from the tester, under ids of their own. They follow the opening, and a closed mark defeats
every later rival, so the argument is unchanged.

**Test.** `OneBankPerMessageTest.aBankThatClosesTheMarkOfAnUnfinishedClaimStillPays`, and `aClosedMarkWinsNothingOnItsFirstTestsAlone` for a rival that comes in between.

**Cost.** One more certificate for such a claim.
