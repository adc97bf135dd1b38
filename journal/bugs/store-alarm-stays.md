# `store_failing` stayed on after the store had come back

**Found by** `ArchiveTest`, once its calm period was made as long as its faults.

**Cause.** The failure of a read of old blocks ended only with the next such read, which may be days away.

**Fix.** A later scan that works ends it too. **Test.** `PledgedBlocksTest`. **Cost.** None.
