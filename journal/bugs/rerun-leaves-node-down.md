# A second run of `rotate-node-key` or `move` left the node stopped

**Found by** a model-run test of the operator's tools.

**How it showed.** The command was killed between stopping a member and starting it. The next run exited with 0, and the member stayed down.

**Cause.** Each run restarted only a node that it found running.

**Fix.** The file `restarting`, beside the node's settings, is there from before the stop until the node listens again. A run that finds it starts the node.

**Test.** `TroubledChangesTest.aNodeThatOneRunLeftStoppedIsStartedByTheNext`.

**Cost.** None.
