# A valid block could make a bank's feed unreadable

**Found by** a model's review of execution and reads, with a unit test.

**Cause.** A reader allowed a feed section three times a block's size. A post of 55 bytes makes 174 of entries, since they carry the hold's reference, and expiries come from nothing.

**Fix.** The limit follows from that worst case, and is 6.5 MiB. Only readers change, so a block that exists becomes readable.

**Test.** `LargestFeedSectionTest`. **Cost.** None.
