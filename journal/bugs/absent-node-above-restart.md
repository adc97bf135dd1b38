# An absent node with voided blocks never followed a restart, and accused the new members

**Found by** a model-run test of the operator's tools.

**How it showed.** A node that was down during a ceremony, with blocks above the restart, stayed in the old epoch. Once the
ledger passed its height it raised `wrong_result` against honest members.

**Cause.** Nothing compared a restart with the node's own chain, and a node had no way to give up a final block.

**Fix.** A node leaves its branch when a restart voids its newest result, overrules a handover that it executed, or proves a
block that does not join its own. It notes that on disk, moves its blocks and snapshots to `abandoned-N` in its data
folder, and starts again in the same process. It keeps its voting key, so a seated second node of a bank that reported
the other branch recovers too. A node whose handovers are of the other branch would never have been sent the restart,
so after an offer that does not fit it asks for earlier handovers.

**Test.** `AbandonedBranchTest.anAbsentNodeWithBlocksAboveARestartFollowsItAndAccusesNobody`, the two after it, and
`AbandonedBranchFilesTest`.

**Cost.** The node fetches the whole ledger again, also the part that both branches share. It does so once for each
restart: if the same blocks come back, it stops as `diverged`.

**Set aside.** Cutting the log back in place. Ordering, the witness and the archive all rely on heights that only rise.
