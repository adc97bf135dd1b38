# One lying leader stopped the ledger by filling the 32 MiB

**Found by.** A model-run review of ordering, in the simulator.

**How it showed.** A leader had 2f members lock on exactly 32 MiB of uncertified blocks, got itself convicted so that an act waited in every pool, and fell silent. Nothing was certified in the next 120 s, with every honest member up.

**Cause.** Voters back only empty blocks beyond `UNCERTIFIED_BYTES`. The proposer did not know that rule, and put the waiting act or a bank's assured share into the first block of every view. Nobody voted for it, and the lock outlived each view.

**Fix.** The proposer adds nothing to a block unless the largest block would fit (`BlockTree.hasRoomAbove`). An honest window is 16 MiB, so calm runs never get there. The other conditions on a block were read for the same mismatch. The limit of 128 unfinalized blocks spares a view's first block, and the horizon moves with the lock. Time is the remaining one, and has its own entry.

**Test.** `FullWindowTest`, with 4 to 13 members. Five of its six cases failed before.
