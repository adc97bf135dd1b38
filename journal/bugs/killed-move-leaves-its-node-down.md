# A `bank move` that was killed in its restart could not be run again

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** The bank's only node stayed down, and each new run failed until `up`.

**Cause.** The command asked a running node for the roster before it looked at its note of the unfinished restart.

**Fix.** `move` and `rotate-node-key` finish that restart first.

**Test.** `TroubledChangesTest.aRunThatFollowsOneKilledInItsRestartStartsTheNodeFirst`, which failed before.
