# Many banks' files at once ended a shared gateway process

**Found by** a model-run test of the gateways.

**How it showed.** Each of 249 banks in one process posted three arrays of 20,000 transfers, inside its own share. None got 429,
and the process ended with `OutOfMemoryError` on a heap of 2,816 MB. The manual asked for 500.

**Cause.** Every bound was for one bank, and none for the process.

**Fix.** `Budget` bounds all holders together. A holder grows only while it leaves more free than it holds. A quarter of the heap
is for work: requests by their real weight, pages, reports, and accepted operations until they are indexed. Smaller parts
stand apart, so that they cannot keep a bank from paying: the newest ids of the indexes and other banks' letters have an eighth each,
and the batches kept for receipts, the frames for a slow node and the pages of chains a sixteenth each. The id filters on the heap now have one limit for the process, not one each.

**What we missed at first.** We ran 250 banks on 500 MB, each with two callers that sent without pause. Four more causes each
ended the process after requests and queues were bounded:

| Load | Cause |
|---|---|
| Arrays with receipts | Each bank kept its last megabyte of batches, and their trees |
| Arrays, with one member paused | Each bank queued up to 16 MB for that member |
| A start with no indexes or backups | Each bank asked for up to five pages of its chain at once |
| Arrays of 20,000 zeros | 40 KB became megabytes of explanations before they were charged |

We first charged a payee's open offers to the same budget as a payer's. In one process a payer could then use up the room that its
own offers were waiting for.

**Recovery.** In one run, a gateway on four crowded cores was offered 15,000 messages a second for 20 s, and served about 2,300. A
light load that was started 7 s after the end had a p99 of 25 ms. We did not run 4.0.0 so, and the waits within an overload are no better.

**Not chosen.** `SharedRoom`'s own test lets one taking pass the total. Two large requests could then leave nothing for anyone, so
`Budget` applies it to the state after the taking. Judging the queue by the requests' sum would turn an array away for the room
that it was let in with, so the queue is a later stage: it holds requests back, and they do not hold it back.

**Cost.** A lock for each charge. A bank alone has an eighth of the heap, which is about 670 queued operations for each MB. On a
small heap an index writes shorter runs, and more receipts are fetched from nodes. The weights are estimates, checked only by
these runs.

**Tests.** `BudgetTest`, `OutboxTest`, `GatewayBacklogTest.aWipedGatewayAsksForItsChainOnlyOnceItsProcessHasRoomForAPage` and
`FullQueueTest.workCountsInTheBudgetForAsLongAsItLivesAndIsRefusedBeyondIt`.
