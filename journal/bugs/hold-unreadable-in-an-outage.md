# An open hold could not be looked up while its posting was stuck

**Found by** a model-run test of [the fix for a shortened hold](shortened-hold.md), which had caused it.

**How it showed.** Two of four members died, and a `post_hold` stayed `pending`. The hold's `own_floor` lookup got 503, though the balance was served.

**Cause.** The members that were left had executed the posting, so their index no longer said where the certified state has the hold.

**Fix.** Each savepoint remembers the records of the keys that were removed after it.

**Cost.** One entry in a sorted map for each hold that ends, until its block is final. It was not measured.

**Test.** `TrueTermsTest.aHoldIsStillProvenWhileItsPostingIsStuckInAnOutage`.
