# Calls outlasted their timeouts

**Found by:** a model-run test of the gateways.

**How it showed:** four calls for a receipt that does not exist held all of a bank's other receipts for 19 s, whatever their timeouts.

**Cause:** four fetches ran at a time, each until its deadline, and those behind them were looked at only when one ended. Elsewhere each step of a call took the whole timeout afresh, a costly call first waited up to 10 s for its turn, and every timeout was kept by the bank's loop, so none passed while that hung on a disk.

**Fix:** waiting receipts expire at each tick, and a fetch makes room for the next after 200 ms. A call has one deadline, from when its request has come. A feed receipt is tried for 2 s at most before the feed is asked. If the loop has stalled, the socket's thread ends an overdue call, with 503 for a read and 500 for a write, and the request stays charged until the loop lets it go.

**Test:** `WaitingCallsTest`, `BanksApartTest`, `HeldByRequestsTest`.

**Cost:** a timer for each call, and up to 32 fetches in place of four while nodes are slow. A declined operation is in no feed, so by its position it is 404 if no node gives its receipt within those 2 s. By its id it gets the whole timeout.

**Wrong turns:** asking the feed first would have lost the receipts of declined operations. A stalled write is not 503, which elsewhere means that nothing was sent.
