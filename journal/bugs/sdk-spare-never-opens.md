# The SDK's `opened()` never completed with the setting `spare`

**Found by** a model-run test of the clients.

**How it showed.** A program that waited for `opened()` hung beside a healthy writer, though its gateway could pay.

**Cause.** The future waited for a change into the state `spare`, and such a gateway begins in it.

**Fix.** It waits only for a proven roster. It must not wait for a writer, since with none the spare opens only for a call.

**Test.** `FailedGatewayTest.aGatewayThatIsSetUpAsASpareOpensWithoutACall`.
