# A swap for slowness or crowding could stop a working ledger

**Found by** reading the fix for hand-overs, and shown in the simulator.

**How it showed.** One of four members failed just after it had complained of a slow or crowded one. The swap went through, to a standby that another member did not hear,
and the ledger stopped. With the leaver it would have gone on.

**Cause.** Members checked the newcomer's disk and links only if the leaver was rested or suspended. A slow or crowded member votes too.

**Fix.** The same roll call is held for those swaps. It binds only where the members that stay are no quorum by themselves, so a liar gains no veto.

**Cost.** Up to three more syncs a second on each core and standby node while such a complaint stands, and a round of 300 ms where the newcomer is needed.

**Tests.** Three cases of `SwapsAndDisksTest`, which failed before.
