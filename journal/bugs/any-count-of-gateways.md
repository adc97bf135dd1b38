# The SDK took any count of gateways

**Found by** a model-run test of the gateways, by reading.

**Cause.** The settings and HTTP allow at most eight, but `expectGateways` checked nothing. The count is stored and never lowered, so after one wrong call every resend was a replay.

**Fix.** It throws `IllegalArgumentException` outside 1 to 8.

**Test.** `WaitingCallsTest.noWriterIsMadeToWaitForGatewaysThatCannotExist`, which failed before.
