# `day positions` was refused for memory at an idle gateway

**Found by** a model-run test of [the heap's budget](many-files-at-once.md), before it was released.

**How it showed.** The command asks for 30 banks' positions at once. On a heap of 256 MB it got 429, and failed.

**Cause.** Every report was charged as the largest, 14 MiB, and the command did not ask again.

**Fix.** A report counts 1 MiB until it has read 2,048 entries. The commands for reports ask again each second, for up to ten minutes.

**Cost.** A long report can be refused after its first entries were read.

**Tests.** `FullQueueTest.workCountsInTheBudgetForAsLongAsItLivesAndIsRefusedBeyondIt` and `GatewayCallsTest`.
