# A streamed answer that was cut off could look whole

**How it showed.** Behind nginx with a bare `proxy_pass`, a CSV report ended with 200 and a part of its rows when the gateway was killed or stopped.

**Cause.** nginx speaks HTTP/1.0, where the end of the connection ends the body. The server reset the connection only if the body threw an exception. At any other end the kernel closed it cleanly, and TLS said goodbye. An `Error` in the body even got its last chunk under HTTP/1.1.

**Fix.** Such a socket has `SO_LINGER` 0 from before its head until its last byte is written, so any end is a reset, and TLS says no goodbye meanwhile. A body is whole only if it returned.

**Not chosen.** Refusing HTTP/1.0 would break a bare `proxy_pass`. Writing the answer to a file first would give it a length, which survives a TCP relay that hides resets. But a node's export has no bound, and its first byte would come after a proxy's patience. The manual names that relay.

**Tests.** `CutStreamTest`, and `ServerIdentityTest.aServerThatStopsWithinABodyOfHttp10SaysNoGoodbye`.
