# Seconds of failing reads made every node delete certified blocks

**Found by** a model-run test of the core's storage, on real processes. It came with [the fix for a bad sector](bad-sector-stops-a-node.md), and was never released.

**How it showed.** Reads gave EIO for 6 s at all four nodes, with no byte damaged. Each forgot about 110 blocks, and deleted their file at the next sealing. A paid transfer then had no receipt anywhere.

**Cause.** A failed read was taken for damage at once and for good, on the belief that a peer has the blocks. The same fault can strike the peers.

**Fix.** After a failed read the node writes and reads a new file. If that fails too, it stops, as 4.0.0 did. Otherwise the block log tries forgotten blocks again before each pruning, until they come back or are fetched. And no file that could not be read is deleted, whether of blocks, snapshots or segments: it is renamed.

A model-run test of that fix once saw the ledger stay down after such a fault at all members' start, since they had loaded their states without those blocks. A node that has got no further, and can read them again, now stops with that cause, and its next start has them. `DiskTest.aNodeThatStandsStill…` failed before.

A later model-run test found two more ways. One block from a standby that lagged counted as getting further, for good. And failing reads of the handovers made members delete their sound snapshots, as of an unknown epoch. `BetterStart` now watches both kinds of file, and asks whether the node stands still now. A snapshot waits for handovers that could not be read. `DiskTest.handoversThatCannotBeRead…` and the second case of `aNodeThatStandsStill…` failed before.

**Not chosen.** Holding up the pruning while such blocks are missing. If no node has them, every disk would fill.

**Cost.** The operator deletes the files that were set aside.

**Tests.** `DiskTest.aDiskThatCanReadNothingStopsTheNodeAndCostsNoBlock`, and the last two of `BlockLogTest`. All three failed before.
