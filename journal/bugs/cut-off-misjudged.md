# `rotate-node-key` and `move` misjudged whether the node was cut off

**Found by** a model-run test of [the fix for stalls](node-key-in-a-stall.md).

**How it showed.** While the command waited in a stall, its node or the last live peer paused for 5 s. The node was switched too early, and the ledger stopped.
While another bank's member had a hung disk, the node was not switched although the change was in force.

**Cause.** The command went by one reading of `/health`. That says `isolated` when the peers are merely away, and `no_quorum` when one that executes nothing stays connected.

**Fix.** `CutOff` wants a sign from more than f members. For a key, their handshakes fail with `wrong_key` for a second. For an address, they take the node's calls and leave it unanswered for 3 s.
After a switch that proves wrong, the command goes back and waits again, for three switches at most. An offer that gets no answer no longer ends it.

**Test.** `TroubledChangesTest.soDoesOneThatReachesNoOtherMember` and `CutOffTest`.

**Cost.** A node that is cut off before it has the block switches 1 s later, or about 5 s for a move.
