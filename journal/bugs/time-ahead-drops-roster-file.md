# A returning node threw its `roster.json` away while ledger time was ahead

**Found by** a model-run test of the core on real processes.

**How it showed.** A standby was away while all members replaced their keys, after the clocks had been an hour fast. With a fresh `roster.json` it still never connected. A slow clock of its own did the same.

**Cause.** The file gave way at the first block dated after the node's start, and the node's own last block already was.

**Fix.** It gives way once a peer has answered and the node is up to date, which needs no comparison with the start.

**Test.** `PinningTest.aFileStaysWhileTheNodeIsBehindWhateverTimeItsOwnBlocksHave`.
