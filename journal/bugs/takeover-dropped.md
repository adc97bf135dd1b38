# A takeover that got 503 did not go on

**Found by** a model-run test of the gateways.

**How it showed.** A spare was without nodes for the two seconds of the call, and was still the spare 40 s later.

**Cause.** The keys are first checked against a proven roster, and that step ended at the caller's timeout.

**Fix.** Only the caller's wait ends there. Skipping the check was not chosen, since a spare that takes over with a key that is out of force stops its bank.

**Test.** `ProcessDutiesTest.aTakeoverThatGot503GoesOn`.
