# Nothing challenged an archive's pledge

**Found by** an independent check of [the argument](pledge-of-unseen-blocks.md) that no design could do better.

**Cause.** A node that prunes believed a signed height for as long as it ran, though the archive might be unable to serve a block, or gone for good.

**Fix.** It asks each archive every 10 s for a random pledged block, and checks the answer against its certificate (`Challenges`). A pledge counts only for 30 s after a passed challenge, and not after a failed one. An archive that
fails is asked for the same block until it shows it, so a small hole does not pass at the next draw. The read also makes the archive notice its own damage.

**Test.** `RetentionTest.aPledgeCountsOnlyWhileItsArchiveShowsItsBlocks`.

**Cost.** An archive reads one old block every 10 s for each node that prunes. Pruning pauses while too few archives are up.

**Left.** Blocks of which every copy is destroyed after they were pruned are gone, and no design can bring them back. `KnownLostBlocksTest` still shows that. A sample finds a small hole only by chance, so the archive's own scan remains the check for those.
