# A stamp that could not be read had no deadline

**Found by** a model that used 4.0.0 by its manual.

**How it showed.** An offer stamped an hour before, with twelve decimals or the offset `+0000`, was paid.

**Cause.** `Age` had a parser of its own, and took a failure for a missing stamp, from which the limit runs anew.

**Fix.** One parser reads all times, with any number of decimals and `24:00:00`. An offer whose stamp is given and is no time is `RJCT DT01`, unless its id has paid.

**Test.** `ConsentApiTest.noSpellingOfAnOldStampEscapesTheDeadlineOrUndoesAPayment`.
