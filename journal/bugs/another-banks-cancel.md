# `submit` reports a rejection on the word of another bank's cancel

**Found by** a model-run test of the fixes to the commands.

**How it showed.** The payee's bank cancelled a UETR among its own ids. `submit` reported `RJCT`, and the same document then got `ACSC` at the debtor's bank.

**Cause.** `EarlierBanks` left a transaction to any bank that has cancelled its id, so the id was never used up at the paying bank.

**Fix.** `submit` asks one bank only, the first that the debtor's agent stood for. A gateway that is sent another bank's transaction reports no rejection. [The moved debtor](../moved-debtor.md) has the rule and its cost.

**Test.** `MovedDebtorsTest.anotherBanksCancelRejectsNothing`.
