# A node that had missed the archives' new keys never caught up

**Found by** a model-run test of the lineage check on real processes.

**How it showed.** Members pruned, and three standbys archived. A standby and a watcher were down while the archives rotated their node keys. They came back, fetched a snapshot and stayed at their
old height for good, saying "has 0 of 2 chunks of the state". Archives that had moved or joined would have done the same.

**Cause.** The node takes a state only once an archive has proved that it follows on its own blocks, and it took the roster that names the archives only with the state.

**Fix.** Whom to call is now apart from what to believe. The roster of a manifest is certified, so from the start of a download the node dials by it, and asks its core and standby nodes for the proof.
The archives may change after that snapshot too. So a node that waits reads the manifest of each later snapshot, for its roster alone. A member writes one about every 512 blocks, also on an idle ledger.
The stall is now `awaiting_archive`.

**Why it weakens nothing.** A proof checks itself, whoever sends it. The unproved roster counts only if it is later than the node's own, lives in memory, and never adds to or takes from the revoked keys, which stay out
of it as they stay out of `roster.json`. It ends when the node passes it or finds a fork. One that is not the ledger's takes a quorum's signatures.

**Test.** `LineageTest.alsoIfThatPeerJoinedWhileItWasAwayOrWaited`, and the tests of an unproved state in `PinningTest`. On real processes, the script that
showed the rotations now passes: both nodes were current 16 s after their start. With a second rotation after the newest snapshot, they said `awaiting_archive`
and were current after 74 s. Moves and additions were not run there.

**Cost.** A waiting node fetches one manifest for each new snapshot. If the archives changed after the newest snapshot, it waits for the next.
