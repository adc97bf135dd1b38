# A `bank move` that was killed in its restart could not be run again

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** The bank's only node stayed down, and each new run failed until `up`.

**Cause.** The command asked a running node for the roster before it looked at its note of the unfinished restart.

**Fix.** `move` and `rotate-node-key` finish that restart first.

**A move after a killed change of key** overwrote the note by which the node finds its new key. The same test named that as a lead. A move now asks for that command to be finished first (`aMoveDoesNotOverwriteAnUnfinishedChangeOfKey`, which failed before). A change of key does not wait for a move, since a stolen key must be replaceable. Running the move again mends that case.

**Test.** `TroubledChangesTest.aRunThatFollowsOneKilledInItsRestartStartsTheNodeFirst`, which failed before.
