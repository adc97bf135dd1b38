# A takeover was dropped while its bank was opening

**Found by** a model-run test of [the fix for takeovers that get 503](takeover-dropped.md).

**How it showed.** The call got 503, after which a takeover is promised to go on. The gateway opened as the spare.

**Cause.** That 503 comes before any route, so nothing had heard of the wish.

**Fix.** `Api` keeps it, if the token may operate, and acts on it once the bank is open.

**Test.** `ProcessDutiesTest.aTakeoverThatGot503GoesOn`, with a bank that is not open.
