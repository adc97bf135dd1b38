# An absent node never followed a restart, and named honest members in an alarm

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A ceremony voided the epoch that an absent node was in. The new ledger then ended its own epoch of that number at a lower height. The node, or one restored from an old backup, refused every peer and raised `wrong_result`.

**Cause.** It took that handover for a fork, since it looked for a restart only from its own last epoch on. The restart lay in the one before.

**Fix.** It looks from the last epoch that both chains share. A node that is already leaving its branch compares no more handovers with it.

**Test.** `AbandonedBranchTest.anAbsentNodeFollowsThoughTheNewLedgerHasEndedItsVoidedEpochAtALowerHeight`, which failed before.
