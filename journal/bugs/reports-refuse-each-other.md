# `day positions` was refused for memory at an idle gateway

**Found by** a model-run test of [the heap's budget](many-files-at-once.md), before it was released.

**How it showed.** The command asks for 30 banks' positions at once. On a heap of 256 MB it got 429, and failed.

**Cause.** Every report was charged as the largest, 14 MiB, and the command did not ask again.

**Fix.** A report counts 1 MiB until it has read 2,048 entries. The commands for reports ask again each second, for up to ten minutes.

**Cost.** A long report can be refused after its first entries were read. When 249 banks all asked for long ones without pause on 500 MB,
only 9 to 14 were served in each run of under a minute.

**Unexplained.** In the first of four such runs, no bank could pay from the moment that the reports began, though the gateway lived.
Its logs were not kept. It had just taken 17 million transfers at twice the rate of the last run, so the nodes may have filled their
shared 5 GB disk. The other runs had at least 1.1 GB left, and did not show it. A later one had 0.4 GB left after 12 million transfers, at 0.2 GB a million, so 17 million could not have fitted.

**Tests.** `FullQueueTest.workCountsInTheBudgetForAsLongAsItLivesAndIsRefusedBeyondIt` and `GatewayCallsTest`.
