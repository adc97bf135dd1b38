# Once the founding nodes were gone, no empty disk could catch up

**Found by.** A model-run test of the core on real processes.

**How it showed.** Four new nodes had replaced all founding ones. One lost its disk, and stayed at height 0 though it was connected to the other three.

**Cause.** Sources of blocks and snapshots came only from the roster of the node's own state, which for an empty disk is the genesis.

**Fix.** Every node whose address the network has is a source, after those of the relay tree. A source is believed no more than before, since blocks and snapshots come with certificates.

**Test.** `FoundersGoneTest`, for a member and for a standby. Both failed before.
