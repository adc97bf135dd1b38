# A write with no valid operation lost its label

**Found by:** a model-run test of the gateways.

**How it showed:** at a spare, a request behind a wholly invalid array was `pending` after its whole timeout.

**Cause:** a submission with no operation counted as answered at once. So a spare did not forward it, and a writer dropped it too if its own turn had not come within a tick.

**Fix:** one with a label is unanswered until the writer has dealt with it or its time is over.

**Test:** `WaitingCallsTest`, at both gateways.

**Cost:** such a call now waits for its turn like any other.
