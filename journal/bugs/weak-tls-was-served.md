# The HTTP server took weak TLS, and refused ChaCha20

**How it showed.** An RSA key of 1,024 bits served, though the error text asks for 2,048. TLS 1.2 took CBC with SHA-1. A client with only ChaCha20 failed.

**Cause.** The least size was 1,024, and the list of suites had two with CBC and none with ChaCha20.

**Fix.** RSA needs 2,048 bits, and the suites are AES-GCM and ChaCha20 only.

**Test.** `ServerIdentityTest`.
