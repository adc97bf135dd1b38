# An SDK read never ended if its gateway was closed

**Found by** a model-run test of the gateways and clients.

**How it showed.** Of two calls of `rosterProof`, one failed at the close, and the other's future never completed.

**Cause.** A stop failed each part's own waiters. One that then took its turn to ask had its timer on a loop that had ended.

**Fix.** Every call passes through the `Inbox`, which now remembers those that are open and ends them last at a stop. Having `Queries` refuse would have missed `enact`, and any later wait. `handOver` ends at a stop too.

**Test.** `OwnFloorTest.everyCallEndsWhenItsGatewayStops`.
