# A wiped gateway that was started again counts as heard, and a certificate is voided unasked

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** Of four banks, one was down while another paid 900,000.00 with a COMMIT certificate at height 120. The payer lost its node's and its gateway's data, a third bank lost its node's, and a liar put back an older copy of its own. The payer started its gateway again, and all four reported. The ceremony went through with no flag and no note, the ledger went on after height 117, and the payment was gone.

**Cause.** `Withdrawal.salvaged` counts a gateway as heard if it has stored any certificate. An empty gateway stores the survivors' newest within seconds, even with no quorum. `Doubt` then sees f + 1 whole members and no bank unheard, and does not ask for `--void-lost-blocks`.

**Fix.** None: it is open. A gateway could count only once a quorum has confirmed something to it since its folder was made, or the ceremony could always ask below 2f + 1 whole members.

**Test.** `KnownCeremonyGapsTest.aPlanAsksThoughAWipedGatewayWasStartedAgain`, marked `@KnownBug`. It shows that the plan does not ask, and loses no payment. The simulator's `Ceremony` has its own copy of the rule in `Withdrawal`, which a fix there must change too.
