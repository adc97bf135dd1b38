# Resends in an outage ran a gateway out of memory

**Found by:** a model-run test of the gateways.

**How it showed:** without a quorum, about 1,100 answered arrays that each named one open id ended the process.

**Cause:** a batch kept up to 63 departed callers, each with its whole submission, after their bank's share had been given back. Reading the other waits showed that a read which waited for an opening chained one more future every 20 ms.

**Fix:** a submission takes itself out of every batch when it is handed back, and the pruning is gone. A waiting read has one result, and its attempts do not refer to each other.

**Test:** `WaitingCallsTest`, for both.

**Cost:** a hash entry for each run of a submission in a batch. Not measured.

**Wrong turns:** pruning at each tick would walk up to a million runs twenty times a second in an outage, so it was not built.
