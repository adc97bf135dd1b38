# The largest request left no names for its copies

**Found by** a model's work on the rule for copies.

**How it showed.** Before version 4 of the rules, a copy of a transaction from a very large request paid again once it had lost its UETR and its `TxId`.

**Cause.** Each further name takes a cancel. If those and the transfers were too many for one submission, the cancels were dropped.

**Fix.** They are then certified first, in submissions of their own.

**Cost.** Such a request takes several more trips.

**Test.** `CopiesTest.theLargestRequestLeavesEveryNameBeforeTheSwitch`.
