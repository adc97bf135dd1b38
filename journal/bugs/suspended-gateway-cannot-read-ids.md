# A bank that was suspended at its upgrade did not answer for what it had paid

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** A resend of a pacs.008 that it paid under 2.0.0 was `PDNG` after the whole timeout.

**Cause.** A gateway that starts while its bank is suspended cannot open. The reads of used ids waited for a writer. [The earlier test](suspended-bank-has-no-word.md) suspended a bank whose gateway had opened.

**Fix.** A suspended bank reads its ids by `Gateway.certifiedAmong`, from its own index under a proven head of its chain.

**Test.** `UpgradedSpareTest.theBankAnswersForWhatItPaidThoughItsGatewayCannotOpen`.

**Cost.** What such a bank had rejected stays `PDNG` if the agent needs a claim, since only the bank that holds an agent may call a rejection final.
