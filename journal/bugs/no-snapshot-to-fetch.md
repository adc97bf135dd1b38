# A node that needed a snapshot could wait long for one

**Found by** model-run reviews of catching up, by reading, and shown in the simulator.

**How it showed.** A node without the opening balances had to wait for a young ledger's first snapshot, which an idle ledger takes after 14 minutes. And a transfer that outlasted
two more snapshots lost its own whenever an older one was still there. A peer that never finished could so keep every slow transfer from ending.

**Cause.** Snapshots came only by the schedule. And a node spared one old snapshot, the oldest that anybody asked for.

**Fix.** A node with no state asks the core and standby nodes that offer none to take one. That needs no new block, and a liar gains one snapshot by it, once.
Each peer now holds on to the one snapshot that it last asked for. A node keeps six at most, so four old ones on a member, and spares those of core and standby nodes first and then the oldest.
So up to three liars leave room for an honest one, and honest ones get it in turn.

**Test.** `SnapshotSupplyTest`, in which each case failed without its part. On real processes, a wiped standby without the balances served at height 136, about 3 s after it began.

**Cost.** Up to three more snapshots on disk while peers fetch them, or four on a watcher. Each is 255 MB at most with 15 million accounts. Four lying watchers can still
keep a slow watcher's old snapshot from being spared.
