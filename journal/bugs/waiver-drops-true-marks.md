# Disregarding one false mark had another agent's pacs.008 paid twice

**Found by** a model-run test of the second round of fixes to pacs.008.

**How it showed.** B04 paid for an agent of its own, falsely marked one of B01, and was suspended. B01 cancelled the waiver's id, as the
manual allowed. When B04's own agent later moved to B01, a resend was paid again.

**Cause.** A [waiver](false-marks.md) named only the bank, so it covered its true marks too.

**Fix.** A waiver names the bank and one agent. The log gives the id for each bank that has marked the agent.

**Test.** `AgentMarksTest.aFalseMarkIsPassedByNamingTheBankOrOnceItsBankIsSuspendedAndDisregarded`.

**Cost.** One cancel for each falsely marked spelling, and a claim looks up one id for each suspended bank. An operator who disregards
a true mark can still have that agent's messages paid twice.
