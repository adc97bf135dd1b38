# A streamed answer that was cut off could look whole

**How it showed.** Behind nginx with a bare `proxy_pass`, a CSV report ended with 200 and a part of its rows when the gateway was killed or stopped.

**Cause.** nginx speaks HTTP/1.0, where the end of the connection ends the body. The server reset the connection only if the body threw an exception. At any other end the kernel closed it cleanly, and TLS said goodbye. An `Error` in the body even got its last chunk under HTTP/1.1.

**Fix.** Such a socket has `SO_LINGER` 0 from before its head until its last byte is written, so any end is a reset, and TLS says no goodbye meanwhile. A body is whole only if it returned.

**A reset was not enough.** Through a relay of plain TCP that turns a reset into an ordinary end, a killed process's report and both exports still looked whole, at 262,144 bytes of 14 to 31 million. JSON and XML show their own end, and CSV does not. So under HTTP/1.0 a CSV is first written into a counter, and gets a `Content-Length`. A frozen state can now be read before it is taken.

**Not chosen.** Refusing HTTP/1.0 would break a bare `proxy_pass`. Writing the answer to a file first would let an export, which has no bound, fill a node's disk. Counting delays the first byte instead, and a proxy that gives up says so.

**Tests.** `CutStreamTest`, `CsvOverHttp10Test`, and `ServerIdentityTest.aServerThatStopsWithinABodyOfHttp10SaysNoGoodbye`.
