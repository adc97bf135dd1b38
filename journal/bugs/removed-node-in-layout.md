# A removed node broke `up` and the restart ceremony

**Found by.** A model-run test of the operator's tools.

**How it showed.** After `remove-node`, or between `propose add-node` and its enactment, `up` waited two minutes for a node that no peer admits, and then killed the bank's member and gateway. The bank's restart report offered that node, and was refused whole, after its voting keys were destroyed.

**Cause.** `cluster.json` did not follow the roster, `up` killed all that it had started on any failure, and one unknown offer failed a report.

**Fix.** `up` kills nothing, since even a node that waits for a quorum is part of one, and passes over a node that a confirmed roster lacks. `bank remove-node` stops the node, sets its folder aside and drops it from the layout. `propose add-node` can be run again. A report's offers of nodes that are not its bank's are passed over. A started process writes its own pid file, in case the command dies first; no test covers that.

**Test.** `RunAgainTest.upPassesOverAProposedNodeAndRemovingItFreesItsName` and `LeftoversTest`.

**Cost.** After a failed `up`, processes run until `down`.
