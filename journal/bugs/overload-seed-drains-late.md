# An overload's backlog drained a second too late

**Found by** the seed search: seed 7200087 of `faults` on 5eaec6d5 and af2567d7, one of 80 seeds with an overload.

**How it showed.** Two probes were refused as `overloaded` 5 s after the overload had ended. Under a second later the backlog was gone. Nothing was lost.

**Cause.** No block became final for 2.5 s. The member that had stuttered stood aside twice, so the quorum rested on the starved one. Certificates of old blocks
kept coming, and made the ledger seem to move without it. The view then ended, and the starved member took a second to open the next.

**Fix.** The backlog is smaller, since [the window opens only as fast as certificates come back](steep-overload.md). With only that change on 5eaec6d5 the seed passes.
That also shifts the run, so it does not show that the stall is gone.

**Not tried.** A member could stay while no new block becomes final, but it was 18 blocks behind and had no CPU for both.

**Test.** The two of that fix, in `GatewayBacklogTest`. The stall has no scenario of its own.
