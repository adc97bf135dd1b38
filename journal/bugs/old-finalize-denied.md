# A NULLIFY that denied a FINALIZE over a minute old went unproved

**Found by.** The design of the evidence lane. The manual listed it as a limit.

**How it showed.** A member signed FINALIZE, and over a minute later a NULLIFY with a lower lock. Both reached honest members, and no proof was made.

**Cause.** A NULLIFY was compared only with the window, which keeps a minute. The votes that members keep for good had one entry for NOTARIZE and FINALIZE together, and that was nearly always a NOTARIZE.

**Fix.** Members keep the highest vote of each kind, and compare every NULLIFY with those from its lock's view up to its own. Of a span of over 512 views they read only the two ends. The files keep their format. It costs one more signature check for each member and second, and a read of one small file for each NULLIFY. A FINALIZE is kept only if its block became final.

**Test.** `WitnessTest.aNullifyThatDeniesAFinalizeIsProvedLongAfterTheWindowHasForgottenThat`, which failed before.
