# `bank move` back from an unreachable address exited 0 and did nothing

**Found by** a model-run test of the operator's tools, and again by a model-run test of the fixes to storage and the operator's tools.

**How it showed.** A bank's only node was moved to an address at which nobody could reach it. It never got that block, so the move back seemed to be in force already. The ledger kept the wrong address.

**Cause.** The command skipped the act on the word of a node that was behind, and took the same stale roster for confirmation.

**Failed attempt.** The first fix covered only a move that leaves the node's listening address alone. A wrong move to a new port leaves the file `moving`, and the move back then went through `NodeChanges.switchOver`, which still skipped the act.

**Fix.** Every move sends its act, and succeeds only once a node has executed that very act.

**Test.** `RunAgainTest.aNodeThatNeverHeardOfItsMoveIsMovedBack` and `aNodeThatNeverHeardOfAnUnfinishedMoveIsMovedBack`.

**Cost.** Finishing an interrupted move sends one more act, so it needs a ledger that runs.
