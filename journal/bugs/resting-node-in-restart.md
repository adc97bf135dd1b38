# A restart could not seat a resting node

**Found by.** Reading, in a model-run test of the restart ceremony.

**How it showed.** With four banks and one node at rest, the plan could fill only three seats, and refused. The rest could not be ended, since that takes an act and the ledger had stopped.

**Cause.** The restart's act asked of each node what a swap asks.

**Fix.** A bank that offers a node in its report has withdrawn the rest. The act seats it and ends the rest, and the default choice takes resting nodes last. Stored blocks replay as before, since only a restart that succeeded was ever stored.

**Test.** `CeremonyTest.aRestingMemberIsSeatedWhereTheCommitteeNeedsIt`.

**Cost.** None.
