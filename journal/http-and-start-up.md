# A thin HTTP server on Netty

A gateway must take 60,000 single-transfer requests a second, each waiting tens of milliseconds for its certificate. Netty was already there for the ledger's connections, so the server is its HTTP codec with our routes and limits on top. We did not measure a framework against it.

A request crosses threads twice: to the bank's loop, and back. JSON is read and written on the connection's thread, so the loop does neither. The token is checked on the headers, before any of the body is held.

Parsing an array while submitting its first elements would save a little latency. We parse it all first, because otherwise a body that breaks off halfway would pay some of its transfers and get an error.

Closed loop with `wrk`, 15 s a run, seven members and three standbys, 100,000 accounts, one bank in each gateway process. The 32-core machine was shared, at a load average of 85 to 135, so these are floors and the waits mean little.

| Load | Runs, in order | CPU of one gateway |
|---|---|---|
| One transfer a request, four gateways, 4,000 connections | 27,100 (cold), 40,100 and 50,600/s | 68 µs a request in the last run, 39 of it on the HTTP threads |
| Arrays of 2,000, one gateway, 16 connections | 169,000 and 226,000 transfers/s | About 8 µs a transfer |
| Proven reads with no transfers beside them, four gateways, 1,200 connections | 115,700 and 129,300/s | About 65 µs a read |

An earlier run of 8 s, with no standbys and at a load average of 65, gave 30,800 single transfers a second through one gateway, and 407,000 in arrays.
