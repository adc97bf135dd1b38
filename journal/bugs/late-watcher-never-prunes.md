# A watcher that joined after the genesis never dropped a block

**Found by** a model-run test of the core, in plain use.

**Cause.** The retention was fixed at the start, when only the genesis roster is known. Such a watcher got `keep`, and as a watcher did not seal either.

**Fix.** The role is looked up at each use. **Test.** `PrunedHistoryTest`. **Cost.** None.
