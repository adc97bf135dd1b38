# A lowered share of the log held a bank for a burst of long ago

**Found by** a model-run test of the core, as a lead from reading. The simulator showed it.

**How it showed.** A bank added 2.4 MB within its share, and was idle until that had come back. The share was then lowered, and its next batch was not ordered.

**Cause.** What a bank has used is stored as of its last batch, and the present share was applied to all the time since.

**Fix.** From version 4 of the rules, the block that lowers a bank's share first brings its use up to date under the old one.

**Test.** `LogShareTest.aLoweredShareDoesNotHoldABankForWhatHadComeBackBefore`.
