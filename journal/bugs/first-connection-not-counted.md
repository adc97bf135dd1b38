# A server did not count a connection that came as it started

**How it showed.** `DrainTest` failed once on a crowded machine: the server said that it had drained while two calls were under way.

**Cause.** The handler that counts connections was added after the port was bound, and Netty adds a handler later when another
thread asks for it. A connection that was accepted in between was never counted, so a stop did not wait for its calls.
This was found by reading. The race was not made to happen again.

**Cure.** The handler is in place before the port is bound.

**Test.** `DrainTest`, which connects as soon as the server exists.
