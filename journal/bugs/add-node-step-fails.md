# The upgrade's step to propose an `add-node` again failed

**Found by** a model-run test of the upgrades and the operator's tools.

**How it showed.** `propose add-node` exited with 1, since the folder already held the node.

**Cause.** Earlier releases kept no description of a proposed node, and the step left out that it must be removed first. The message did say so.

**Fix.** The step names `bank remove-node`.

**Test.** None of its own. `RunAgainTest.upPassesOverAProposedNodeAndRemovingItFreesItsName` covers the command.
