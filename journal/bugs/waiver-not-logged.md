# The id of a waiver could be missing from the log

**Found by** a model that read the claims to debtors' agents.

**How it showed.** A resend of a transaction that a false mark held back logged neither the bank nor the waiver.

**Cause.** They were logged only for the first answer to a test, which a timeout, a restart or a spare can lose.

**Fix.** Every lost claim logs each bank that is in its way.

**Test.** `AgentMarksTest.aFalseMarkIsPassedByNamingTheBankOrOnceItsBankIsSuspendedAndDisregarded`.

**Cost.** One line in the log for each such agent of each request.
