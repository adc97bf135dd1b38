# Four kinds of copy repeated a payment of 3.0.0

**Found by** a model-run test of paying twice, on real processes. The manual listed them.

**How it showed.** Three had another `MsgId`. The fourth went to another bank with a stamp that had no zone.

**Cause.** An old id cannot be worked out without its `MsgId`. A UETR was held only if it was surely older than the cut-over.

**Fix.** A payment that left no name holds its like of that day, which is found in the feed. A UETR is held if it may be older, which can pause such a sender for 26 hours unless `stamp_zone` is set. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `DeciderTest`, and `IdentityTest`, which no longer spares these copies.
