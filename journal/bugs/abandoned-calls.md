# A cold gateway worked only for callers that had gone

**Found by** `chaos` on eight cores, seed 11 with four kinds of episode.

**How it showed.** After a blackout the ledger ran again, and one bank got no certificate for 69 s. Every call of the six banks of two gateway
processes ran into the caller's 5 s, though it asked for an answer within 3.

**Cause.** A cold gateway that is short of CPU has its backlog in the kernel's queue of new connections, which no share and no timeout sees.
`ss` showed it growing to 1,270, two thirds of them closed by their callers. Each caller that gave up came back on a new connection, at the end of
that queue. The gateway parsed, signed and answered every abandoned request, so the queue stayed longer than anyone waited.

**Fix.** A connection's first request is answered 429 with no work if it has lain unread for longer than its timeout, and at least a second
(`AcceptQueue`). The kernel tells when its bytes came. A caller that is still there keeps the connection, and so need not queue again.

Dropping the requests of callers that have closed was rejected: that cannot be told from [a half-close](tls-half-close.md). Accepting faster would only move the queue.

**Test.** `HttpServerTest.noWorkIsDoneForACallWhoseTimeRanOutBeforeItsConnectionWasAccepted`. In the same run with the fix, the longest wait was 20.5 s, and no
gateway fell behind for good.

**Cost.** One system call for each connection. It needs Linux. Under TLS a caller that has gone costs a handshake and sends no request, so the rule has
nothing to act on there; that was not measured.
