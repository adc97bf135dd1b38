# A gateway that was killed at its first start passed for an upgraded one

**Found by** a model-run test of the gateways, as a cancel that nobody had sent.

**How it showed.** At its next start it put its directory's agents on the ledger, as after an upgrade from 2.0.0.

**Cause.** A folder with a lock and no `format-3` counted as an earlier release's, and a new folder got them in that order.

**Fix.** Only an index with no such mark counts, and a folder gets the mark before its index, in a restore too.

**Test.** `InheritanceTest`.
