# A paid transaction with a tax year was rejected in another version of the schema

**Found by** a model-run test of the fixes to pacs.008.

**How it showed.** Paid as version 8 with `Prd/Yr` `2026-01-01`, and resent as version 10 with `2026`, it was `RJCT AM05`,
which invites paying it again.

**Cause.** `Prd/Yr` is a date up to version 9 and a year from 10. `Versions.RESHAPED` lacked it.

**Fix.** It is listed, so such a resend stays `PDNG`.

**Test.** `ContentTest.aTaxYearCannotBeComparedAcrossVersions`.
