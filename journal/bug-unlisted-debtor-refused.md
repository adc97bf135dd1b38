# `verify-message` refuses a true payment from a debtor that is not listed

**Found by** a model-run test of the fixes to the commands. It is open.

**How it showed.** The checker's directory listed only its own bank. Payments from the accounts `CHK-7777` and `2002` at an unlisted BIC were said to have other accounts. Release 2.0.0 accepts them with a note.

**Cause.** With an unknown agent, `Translator.contradicts` takes anything shaped like the ledger's spelling, or any bank's row for that bare number, for a contradiction.

**Test.** `KnownUnlistedDebtorsTest.aDebtorThatIsNotListedIsNoContradiction`, which is expected to fail.
