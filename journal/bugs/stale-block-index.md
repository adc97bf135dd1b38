# A node served the blocks of other heights

**Found by** a model-run test of storage: `blocks/` was removed, the node repaired itself, and after the next restart
`export transfers` gave the rows of other heights with exit code 0.

**Cause.** The block index named places by position alone. A new log begins at position 0 again, so once it had grown, the old
entries fitted it. The fallback read then returned the n-th record without looking at its height.

**Fix.** An entry carries the salt of its file, and counts only if that file is there and reaches as far. That also covers a file
that is put back from an older copy. The loss is logged once. Every read from the log or a sealed frame checks the height.

The node's other indexes and caches:

| Which | Why it cannot answer wrongly |
|---|---|
| Positions inside an extent | The record's checksum and height are checked |
| `sealed-index/` | Checksummed, and each read is checked against its hashes. It could claim segments that were gone: see [the pledge](pledge-of-unseen-blocks.md) |
| Tables and frames in memory | Keyed by their hashes |
| Snapshots | Checked against a certificate at every load |
| The annals' index | Built from the log in each life, and each read has a checksum |
| `epochs/`, `evidence/`, `scanned` | Checksummed, and read whole |

**Test.** `StaleBlockIndexTest`.

**Cost.** Old entries have no salt, so the first start after the upgrade reads the whole block log once. That is a few hundred MB
on a node that seals, and the whole history on one that comes straight from 1.0.0.
