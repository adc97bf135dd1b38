# A reader of the feed could be sent back to the start of its height

**Found by** a model-run test of the gateways, from the code.

**How it showed.** A page from height h and index 3, proven by a node at h − 1, said to go on from h. The reader would then get three entries again.

**Cause.** A page may end just below its position, and the next position has no index.

**Fix.** A read from within a height must reach that height.

**Test.** `OwnFloorTest.aPageFromWithinAHeight…`.
