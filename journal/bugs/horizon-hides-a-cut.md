# With a horizon, a cut index was never noticed

**Found by** a model-run test of paying twice.

**How it showed.** After [a cut](cut-index.md), the gateway found its index whole, and 20 s later paid a day's 2,000 transfers again.

**Cause.** One write both added a day's ids and dropped the day before's. When it was lost, as many came back as went.

**Fix.** The index has no log. No local check can tell whether 4.0.0 did this, so an index from which it has dropped ids [is rebuilt](../whole-index.md).

**Test.** `WholeIndexTest`.
