# A CSV that was cut in its last deadline, reference or link was paid

**Found by.** A model-run test of the fixes to the commands.

**How it showed.** With both control totals right, the row was paid after its deadline, or two of three linked transfers were paid.

**Cause.** The check of a last row with no line end knew the columns that name an account, and not these three.

**Fix.** They count as accounts do. An empty `linked` counts as a cut too.

**Test.** `TransferCsvTest.aFileThatMayBeCutInItsLastTermIsRefused`, which failed before.
