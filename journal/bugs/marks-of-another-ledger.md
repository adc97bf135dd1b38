# A signer's marks did not name their ledger

**Found by** reading, in a model-run test of the ballots of the restart ceremony.

**How it showed.** A node whose folder was given a new genesis would abstain for a restart of the old ledger.

**Fix.** A mark holds its ledger's hash, and a node passes over one that names another. The bank's votes name theirs too, and the commands refuse those of another ledger rather than write over a promise.

**Test.** `RestartMarksTest`.

**Cost.** None.
