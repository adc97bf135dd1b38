# A caller can use the id of a claim's victory

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** After a cancel of that id with the `pay` token, a bank paid for an agent that another held.

**Cause.** A cancel may have any reserved id, for the sake of two waivers, and any use of a victory's id counts as one. The waivers need a prefix of their own.

**Open.** It has no test yet.
