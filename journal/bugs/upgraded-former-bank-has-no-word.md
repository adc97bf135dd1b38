# No bank answered for an agent that moved before its first payment since the upgrade

**Found by** a model-run test of the claims to debtors' agents.

**How it showed.** What 2.0.0 had declined got 403 at the former bank and `PDNG` at the new one. A cancel never gave `RJCT`.

**Cause.** Only a transaction that was to use its id up claimed its agent, and the former bank now got only questions.

**Fix.** A question claims too, at a bank that had the agent at the upgrade.

**Test.** `UpgradedDebtorsTest.theFormerBankAnswersForAnAgentThatMovesBeforeItsFirstPaymentSinceTheUpgrade`.
