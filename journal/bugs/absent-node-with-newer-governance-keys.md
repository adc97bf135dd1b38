# An absent node does not follow a restart below a governance key that it has executed

**Found by** a model-run test of the latest fixes, by reading, and then shown on real processes.

**How it showed.** One of four banks replaced its governance key, and only the node of an absent bank kept those blocks. The other three restarted below them. That node did not follow within a minute of its return.

**Cause.** A node [holds a restart to its own roster](replaced-key-signs-restart.md), under which one of the three approvals is by a replaced key. The bank's signature under its new key is in the plan's file, and not in the restart that nodes pass on.

**Open.** A restart could carry those signatures between nodes, and leave them out of receipts. That changes the messages and the log of epochs, so that no released node or SDK could read such a restart. It was not built. A node with an empty data folder has no such roster.

**Test.** `LostRostersTest.anAbsentNodeFollowsARestartBelowAGovernanceKeyThatItHasExecuted` is expected to fail.
