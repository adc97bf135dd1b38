# A flood through the SDK was not slowed for its neighbours

**Found by** a model-run review of [the hold](../beside-a-flood.md).

**How it showed.** In the simulator, a program offered a million transfers a second beside a paying bank, and 75,000 were signed in 80 ms.

**Cause.** The hold was a part of the HTTP server.

**Fix.** `Flood` and `Neighbours` are now in `protocol`, and each gateway's outbox uses them too. It counts what callers offer, on their threads, and while it is held it signs batches of 1,000 at the neighbours' pace. The queue's own bounds do the refusing.

**Cost.** Beside a paying neighbour, a burst of over 5,000 operations can wait 12 ms, or as long again as it lasted. It was not timed on real processes.

**Test.** `SdkFloodTest`.
