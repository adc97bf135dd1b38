# `/v1/epochs` named a height below its last handover

**Found by** a model-run test of the gateway's fixes, on real processes.

**How it showed.** After a handover at height 48, `/v1/roster` said 63. The quorum went, and `/v1/epochs` with `own_floor` gave that handover as of 21.

**Cause.** [Since an earlier fix](own-floor-above-the-nodes.md), a read in an outage holds at the highest height that a caller has had. The epochs were still the newest, and the roster's height was not noted.

**Fix.** `certifiedHeight` is never below the last handover, and `/v1/roster` takes its height from it.

**Test.** `OwnFloorTest.theHeightOfTheEpochsCoversTheirLastHandoverInAnOutage` failed before. It does not cover the roster.

**Cost.** After either call or a feed receipt, `own_floor` reads in an outage need a node that has that height.
