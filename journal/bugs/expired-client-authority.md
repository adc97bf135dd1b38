# An expired `client_ca` still vouched for callers

**Found by** a review of the code.

**How it showed.** A certificate that had not expired itself was accepted after its authority had.

**Cause.** The JDK does not look at the dates of a trust anchor.

**Fix.** `CallerTrust` does, at each handshake.

**Cost.** An operator whose authority has expired unnoticed must renew it before the upgrade.

**Test.** `CallerTrustTest`.
