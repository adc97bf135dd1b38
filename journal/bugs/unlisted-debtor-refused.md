# `verify-message` refuses a true payment from a debtor that is not listed

**Found by** a model-run test of the fixes to the commands.

**How it showed.** The checker's directory listed only its own bank. Payments from the accounts `CHK-7777` and `2002` at an unlisted BIC were said to have other accounts. Release 2.0.0 accepts them with a note.

**Cause.** With an unknown agent, `Translator.contradicts` took anything shaped like the ledger's spelling, or any bank's row for that bare number, for a contradiction.

**Fix.** That is no contradiction, and a debtor gets the note. A creditor of that kind still fails, since it would take the message for its own
[while another account was paid](verify-message.md). The error now says so, and asks for the agent's row.

**Test.** `SchemaVersionsTest.aPayeeVerifiesAnotherVersionAndNeedsNoRowsOfTheDebtor` and `TranslatorTest`.

**Cost.** None.
