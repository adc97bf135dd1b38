# Once f+1 founding members had been replaced as cheats, every start was a halt

**Found by.** A model-run test of ordering on real processes.

**How it showed.** Every node and gateway logged `halting` for some seconds at each start, which fires a critical alert.

**Cause.** Stored proofs were judged against the founding committee until the handovers were loaded or learnt.

**Fix.** A node with stored proofs reads its stored handovers first. A gateway stores none, so it stores the epoch in which it saw a proved cheat out of office, and counts no cheats in earlier committees. Storing the handovers there was dropped: one from the abandoned branch of a fork would have outlived the restart ceremony.

**Test.** `SerialCheatsTest`, which now looks from the moment of the start.
