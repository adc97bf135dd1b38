# `bank move` back from an unreachable address exited 0 and did nothing

**Found by** a model-run test of the operator's tools.

**How it showed.** A bank's only node was moved to an address at which nobody could reach it. It never got that block, so the move back seemed to be in force already.

**Cause.** The command skipped the act on the word of a node that was behind.

**Fix.** It always sends the act, and returns once a node has executed it.

**Test.** `RunAgainTest.aNodeThatNeverHeardOfItsMoveIsMovedBack`.
