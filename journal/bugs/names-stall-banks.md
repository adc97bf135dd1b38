# One bank's small requests held up the other banks

**Found by:** a model-run test of the gateways.

**How it showed:** after 2,400 long unknown field names, requests of 40 bytes delayed another bank's payment by 8 s.

**Cause:** Jackson keeps the names that a factory's parsers have met, and copies them for each new one. Woodstox does the same for XML, and keeps namespaces too. And nothing bounded a bank's time on the socket threads, where bodies of up to 256 KiB were parsed.

**Fix:** each JSON body has its own factory, and the XML parser keeps nothing. A body of 4 KiB or more goes to its bank's own threads, and its connection waits until it has begun, so pipelined requests keep their order. What a bank takes of a socket thread is measured, and its connections are read more slowly beyond half of it.

**Test:** `CallersNamesTest`, `HeldByRequestsTest`. The drill `greedy-clients` has cases for both, but its bound on the p99 has not yet been checked with them on quiet cores.

**Cost:** an array of about 40 transfers or more takes two more changes of thread, and a bank parses those on a quarter of the cores. Not measured.

**Wrong turns:** a new XML factory for each document did not help, since all of them merge into one static table. Turning Jackson's table off makes it decode through a reader that replaces broken UTF-8, so that was not tried.

## What no server can do

A flood of connections without a token can still delay a new connection that has one. Until its first request has been read, the two are the same to the server: behind a load balancer they even have one address. Whatever order it takes them in, the new one waits behind some of the flood. A connection that has shown its token is not among them.

A flood could also drive such a connection out of the lobby before it had spoken. The address with the most seats now makes room, so that takes a flood from its own address. `SharesTest` shows it.

**An independent check** found the argument on floods sound only for one shared listener. [The whole argument](flood-drives-out-a-newcomer.md) covers one for each bank too.
