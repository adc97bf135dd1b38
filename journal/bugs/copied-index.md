# An index that was copied onto another paid the bank's history again

**Found by** a model-run test of paying twice.

**How it showed.** After `cp -a` of the spare's `index` onto the writer's, a paid id got 404, its cancel `cancelled`, and its resend paid. Nothing was logged.

**Cause.** The writer's leftover log put its own summary, and so its own salt, over the spare's tables. The filter was filled with hashes of one salt and asked with the other.

**Fix.** The index has no log. The check of [an earlier release's index](../whole-index.md) compares the hashes too, since the counts agree.

**Test.** `WholeIndexTest`.
