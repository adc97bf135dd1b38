# Once f+1 founding members had been replaced as cheats, every start was a halt

**Found by.** A model-run test of ordering on real processes.

**How it showed.** Every node and gateway logged `halting` for some seconds at each start, which fires a critical alert.

**Cause.** Stored proofs were judged against the founding committee until the handovers were loaded or learnt.

**Fix.** A node with stored proofs reads its stored handovers first. A gateway stores none, so it stores each proved cheat that it has seen out of office, with that epoch, and does not count it in earlier committees. A first version stored only the epoch, and counted nobody before it. A model-run test of this fix showed that a gateway then forgot a later, true halt when it restarted. Storing the handovers there was dropped: one from the abandoned branch of a fork would have outlived the restart ceremony.

**Test.** `SerialCheatsTest`, which now looks from the moment of the start, and has that case too.
