# `export` waited for ever on a node that froze in the middle of it

**Found by** a model-run test of the clients, by reading.

**Cause.** A request's timeout ends with the answer's headers.

**Fix.** `export` asks the node for its health while it waits, as a day's statement does, and both now share `Vigil`. A plain limit on silence would end
an export of a long range with few transfers.

**Test.** `GatewayCallsTest.anExportEndsWhenItsNodeStopsInTheMiddleOfIt`.
