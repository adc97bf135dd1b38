# A TLS caller that closed its side lost its answers

**Found by:** a test of TLS keys that failed now and then.

**How it showed:** the connection closed before any answer left, while the payments could apply. The test had been changed not to half-close.

**Cause:** Netty's BoringSSL engine ends both directions at `close_notify`. Netty also drops records that wait behind a step of the handshake when the input ends.

**Fix:** the HTTP server uses the JDK's engine, which can half-close in TLS 1.3. In TLS 1.2, where an alert shows in the clear, it is taken as the end of the input and kept from the engine. The end of the socket waits for the handshake. Renegotiation, which BoringSSL refused, is still refused.

**Test:** `ServerIdentityTest` half-closes again, and has a case for each version with answers that come later.

**Cost:** the JDK's TLS is usually slower than BoringSSL. Not measured. The links between nodes are unchanged.
