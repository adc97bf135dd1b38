# A node went on admitting peers by a voided roster

**Found by** a model-run test of the core and the operator's tools, on real processes.

**How it showed.** A node followed a ceremony that voided its blocks. A gateway key that was revoked afterwards still read new balances there.

**Cause.** `Pinning` ignores any roster below the one that it has kept, and nothing told it that this one was void.

**Fix.** When the node leaves its branch, the kept roster becomes a mere list of contacts, which gives way once the node is level with its peers.

**Not chosen.** Deleting the file, after which a node whose peers have all moved could not find them.

**Test.** `PinningTest.aVoidedRosterOnlyLeadsToThePeersAndThenGivesWayToALowerOne`, which failed without the fix.
