# A watcher that was paused during a ceremony never followed it

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** The ceremony voided two of its epochs. It stayed at its old height, audited nothing and shunned every member.

**Cause.** A certificate of an earlier epoch was no news, and only one of a lower height made the node doubt its epochs.

**Fix.** It doubts them whenever a certificate ranks below its target and has a later time.

**Wrong guess.** Five forms of the test passed without the fix. The simulated node's bank had signed the plan, and such a node always asks for the restart.

**Test.** `AbandonedBranchTest.aNodeThatVotedInVoidedEpochsFollowsPastItsOldHeight`, which failed without the fix.
