# A new node asked only for snapshots that had gone

**Found by** seeds 61006137 and 61010925 of the plot `upgrade`, on 17b957e1.

**How it showed.** A node with no state was still at height 0 after 30 s. Each request for a manifest got `NoSnapshot`.

**Cause.** It chose on a tick, from the offers that the last tick's probes had brought. These seeds replace a snapshot about as often as a node ticks.
Production's sizes replace one far less often.

**Fix.** After a no, the node acts on the next suitable offer as it arrives, and goes back to its ticks if none comes within four.

**Tried first.** Asking again at once if the holder's newest offer lacked that height. It took 11 s in the first seed, since holders were still shunned,
and in the second the no came before the offer.

**Test.** `SnapshotSupplyTest.aNodeGetsASnapshotThoughEachIsReplacedWithinAFewBlocks`.
