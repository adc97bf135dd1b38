# A new bank could take over a spelling that named another

**Found by** a model-run test of the operator's tools, by reading.

**How it showed.** Beside a bank `Alder`, a bank `ALDER` got what a file addressed to `alder-1`. A bank whose BIC was a branch of another's got that branch's pacs.008.

**Cause.** Both spellings fall back on another when nothing matches exactly, and an admission was only checked for an exact match.

**Fix.** A spelling that fits two banks is refused, with both names. `propose`, `approve` and `enact` refuse such a name or BIC for a new bank.

**Test.** `SpellingsTest.aSpellingThatFitsTwoBanksNamesNeither` and `ProposalFileTest.aNewBankTakesOverNoSpellingThatNamesAnother`.
