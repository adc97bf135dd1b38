# A statement called a bank `bank 5`

**Found by** a model-run test of clients' records.

**How it showed.** Just after a start, statements, net positions and holds misnamed a bank that had joined after the founding.

**Cause.** A page of the feed waits for a roster that names its banks, but these came from the gateway's own indexes.

**Fix.** The ledger's facts, with which every report begins, wait for such a roster. So does a hold whose banks it lacks.

**Test.** `TrueTermsTest.aGatewayThatHasJustStartedNamesALaterBank…`.
