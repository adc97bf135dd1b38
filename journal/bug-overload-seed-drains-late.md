# An overload's backlog drained a second too late

**Found by** the seed search: seed 7200087 of `faults` on 5eaec6d5 and af2567d7, one of 80 seeds with an overload. It is open, as a case of [slow recovery](overload.md).

**How it showed.** Two probes were refused as `overloaded` 5 s after the overload had ended. Under a second later the backlog was gone. Nothing was lost.

**Cause.** No block became final for 2.5 s. The member that had stuttered stood aside twice, so the quorum rested on the starved one. Certificates of old blocks
kept coming, and made the ledger seem to move without it. The view then ended, and the starved member took a second to open the next.

**Not fixed.** A member could stay while no new block becomes final, but it was 18 blocks behind and had no CPU for both. That was not tried.

**Test.** The seed, which any change may shift. `KnownStopsTest.aSteepOverloadFromThirtyBanksEndsWhenItsCauseDoes` holds the same promise, and is expected to fail.
