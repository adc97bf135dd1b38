# After the upgrade a suspended bank did not answer for a pacs.008 that it paid

**Found by** a model-run test of the second round of fixes to pacs.008.

**How it showed.** A bank paid under 2.0.0 for a listed agent, upgraded, and was suspended before that agent's next message.
A resend was `PDNG` or 503 while the suspension lasted. Nothing was paid twice, and `GET /v1/transfers/ID` gave the outcome.

**Cause.** `AgentRegister` wrote a claim before any id was looked up, and a suspended bank cannot write.

**Fix.** A suspended bank's claims count as blocked, which makes its transactions questions.

**Test.** `UpgradedRosterTest.aSuspendedBankAnswersForWhatItPaidAndUsesNoIdUp`.
