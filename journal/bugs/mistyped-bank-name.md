# A mistyped `bank:` sent the caller to a former bank that never was

**Found by** a model-run test of the second round of fixes to pacs.008.

**How it showed.** A listed BIC beside `bank:b01`, `bank: B01` or `bank:12345` was `PDNG ask_former_bank`.

**Cause.** Whatever followed `bank:` counted as another bank's name.

**Fix.** What no bank can ever be called is an identifier like any other, as it was in 2.0.0. That depends on the spelling alone, so [the argument](../moved-debtor.md) stands. A possible name must
stay that bank's, since it may yet join, but while the roster lacks it the reason is `unknown_payer_bank`.

**Test.** `AgentTest`, and `AgentMarksTest.whatCanNeverNameABankIsAnIdentifierLikeAnyOther` and `noOtherBankPaysWhatNamesOneThatHasYetToJoin`.

**Cost.** None.
