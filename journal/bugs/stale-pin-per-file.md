# A stale PIN was tried once for each file that held it

**Found by** a review of the code.

**How it showed.** It did not. Several keys on one token, each with its own PIN file, could have used up the token's tries in one start.

**Cause.** A refusal was remembered by the file.

**Fix.** `Login` remembers it by the token and the PIN itself, until a file is written again. The same review led to accepting a public key that a device wraps in 35 bytes. No device here does so, and that has no test.

**Test.** `LoginTest`.
