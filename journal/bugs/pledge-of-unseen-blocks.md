# An archive pledged blocks that it had never seen

**Found by** a model-run test of storage, which restored one archive from another's backup. The manual had also admitted that
nothing challenges a pledge.

**How it showed.** The restored node pledged segments that were only in the other bank's store, and replaced its own signed list with
their names. An emptied store, a lost `sealed/` and a spoilt segment on a wiped node's list were pledged too, until a scan of up to 14 days got there.

**Cause.** The pledge came from the catalogue, whose entries are only claims.

**Fix.** `Inventory` holds the pledge below the first segment that this life has not seen. It reads each table after a start and after any damage, and
reads whole what this data folder has never read back. The pledge is 0 while the store cannot be read. In the signed list, a segment that is
there now wins over entries that are not. A restore of another node's backup keeps only the stored entries that the node's own store shows.

**What no design cures.** If every copy of a block is destroyed, it is gone. A challenge would prove only that an archive could fetch a block at
that moment, perhaps from another archive. Pruning needs the pledges of 2f+1 banks, so f+1 honest ones have read what is pruned.

**Test.** `PledgedBlocksTest`, `RestoreCommandsTest`.

**Cost.** One small read for each segment at a start. After a wipe, a restore or the upgrade, an archive reads its store once, and others prune nothing new meanwhile
unless enough other archives pledge.

**Rejected.** Dropping the entries that a store lacks, since it may be lying or unmounted. Listing the objects, since a listing is bounded and a history is not.

**An independent check** found the argument sound only where every copy is destroyed. Pledges that expire, and sampled challenges, would do better against an archive that is honest but broken.
