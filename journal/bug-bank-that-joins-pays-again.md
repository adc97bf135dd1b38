# A pacs.008 is paid again when its debtor's agent moves to a bank that joined later

**Found by** a model-run test of the fixes to pacs.008.

**How it showed.** B01 paid a message. Oak joined, took over the agent with the whole history, and paid the resend. In
case A the message gave the member id `Oak` beside its BIC. In case B a row had named Oak before it joined.

**Cause.** An agent's first bank depended on the present roster. A name that the roster lacked was passed over, and came
first once its bank had joined.

**Fix.** Case B is fixed: such a row [holds the payment back](bug-old-roster-pays-again.md), so B01 does not pay. Case A is
open: the history does not say when a bank's name came to stand for it.

**Test.** B: `AgentHistoryTest.aFirstBankThatTheRosterLacksHoldsThePaymentBack`. A, a known bug:
`KnownHistoryGapsTest.aBankThatJoinsDoesNotTakeOverAMessageThatGaveItsName`.
