# An offer to a reinstated bank was rejected for its suspension

**Found by** a model-run test of the gateways.

**How it showed.** Just after `reinstate`, a transfer to that bank applied, and the next message got a final `RJCT AG11`.

**Cause.** The payer's gateway went by the roster that it had last proven.

**Fix.** Before it rejects for a suspension, it proves a roster that is no older than the request. If it cannot, the offer stays `PDNG`.

**Cost.** One read for a request to a suspended bank.

**Test.** `FinalStatusesTest.aBankThatHasJustBeenReinstatedIsNotCalledSuspended`.
