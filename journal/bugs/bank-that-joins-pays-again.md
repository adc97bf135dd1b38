# A pacs.008 is paid again when its debtor's agent moves to a bank that joined later

**Found by** a model-run test of the fixes to pacs.008.

**How it showed.** B01 paid a message. Oak joined, took over the agent with the whole history, and paid the resend. In
case A the message gave the member id `Oak` beside its BIC. In case B a row had named Oak before it joined.

**Cause.** An agent's first bank depended on the present roster. A name that the roster lacked was passed over, and came
first once its bank had joined.

**Fix.** The bank that pays [claims the agent on the ledger](../moved-debtor.md), as the message spells it. No roster but that
of the genesis goes into that, so a bank that joins finds the claim like any other.

**Test.** `OneBankPerMessageTest.noChangeOfTheDirectoryGivesAPaidMessageToAnotherBank` and `AgentTest`.
