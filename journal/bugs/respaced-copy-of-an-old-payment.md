# What 2.0.0 paid with surplus spaces paid again once tidied

**Found by** a model-run test of paying twice, on real processes.

**How it showed.** `INV  12` was paid by 2.0.0, and `INV 12` after the upgrade.

**Cause.** The old id hashed the spacing, and [nothing pointed to it](spaces-in-an-identifier.md).

**Fix.** Its like is found in the feed. The seal ignores spacing, so the copy gets its first status, or waits if a later payment is alike too. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `DeciderTest`.
