# Calls outlasted their timeouts

**Found by:** a model-run test of the gateways.

**How it showed:** four calls for a receipt that does not exist held all of a bank's other receipts for 19 s, whatever their timeouts.

**Cause:** four fetches ran at a time, each until its deadline, and those behind them were looked at only when one ended. Elsewhere each step of a call took the whole timeout afresh, a costly call first waited up to 10 s for its turn, and every timeout was kept by the bank's loop, so none passed while that hung on a disk.

**Fix:** waiting receipts expire at each tick, and a fetch makes room for the next after 200 ms. A call has one deadline, from when its request has come. A feed receipt is tried for 2 s at most before the feed is asked.

A write at a stalled gateway gets 500 on purpose. It is queued and may yet be signed, and 500 is the error that says so, whereas a caller may take 503 to mean that nothing was sent. If the loop has stalled, the socket's thread ends an overdue call, with 503 for a read and 500 for a write, and the request stays charged until the loop lets it go.

**Test:** `WaitingCallsTest`, `BanksApartTest`, `HeldByRequestsTest`.

**Cost:** a timer for each call, and up to 32 fetches in place of four while nodes are slow. A declined operation is in no feed, so by its position it is 404 if no node gives its receipt within those 2 s. By its id it gets the whole timeout.

**Wrong turns:** asking the feed first would have lost the receipts of declined operations. A stalled write is not 503, which elsewhere means that nothing was sent.

**Since 5.0.0** such a write gets 503 `unavailable` with `Retry-After` after all, since no known condition may give a 500. A planned stop already answered so, only the status `refused` says that nothing was sent, and our clients treat both codes alike. `BanksApartTest` has the case.

## The 500s under load

A model-run check of a record of requests got HTTP 500 with no hung disk. In two runs that made 41 and 11 of them, most came from a gateway that was rebuilding its index on starved cores.
Samples showed its threads waiting for a core for about 70% of the time, and never blocked.

| Cause | Fix | Test |
|---|---|---|
| Every message from a node had a place in the loop's one queue, so timeouts and the status waited behind a backlog of up to 5 s | At most 64 messages stand in that queue | `WaitingCallsTest` |
| After the whole process was paused, the socket's thread could look before the loop had run | A call is ended only if two looks, 500 ms apart, find the loop stalled | `HeldByRequestsTest` |

A thread that gets no core at all for 2 s still gives a 500, which says truly that the outcome is unknown.

Receipts of a write now end by its timeout too. The TypeScript client's own timeout never fired after a garbage collection, since only `AbortSignal.any` referred to it. It now holds a timer.
