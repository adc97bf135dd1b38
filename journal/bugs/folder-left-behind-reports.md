# A ceremony took the folder that a node had left behind for that node

**Found by** a model-run test of the core and the operator's tools, as a lead from reading.

**How it showed.** In a folder whose node had moved to another host, `restart report` replaced the old copy's voting key and offered the node. A plan then counts it as disarmed, though the real one keeps its key, and may seat it under a key that it lacks. The test writes the note of the move by hand, and no second host was used.

**Cause.** The command took every node that the folder lists to be at hand.

**Fix.** Before anything is stopped, it refuses if the folder's note or the roster shows a move to a host that is not this machine. A new proxy looks the same, so the operator can say with the file `moved.here` that the node has stayed. The next move deletes that.

A copy that has heard of no move looks like a node that was only down. Only its operator can know.

**Test.** `StaleReportsTest.theFolderThatANodeLeftBehindIsNotReportedAsThatNode`.
