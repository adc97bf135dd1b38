# An operating call got 429 when its bank's memory or connections were full

**Found by** a model-run reading of the gateways, and then shown in a test.

**Cause.** It was charged to the same share as the bank's payments. So a stolen token could keep out the call that revokes it. `POST /v1/acts` even counted as a payment.

**Fix.** Each bank's operating calls have memory of their own, and two connections for when the bank can open no other. Such a connection ends with its answer.

**Test.** `DoorTest.anOperatingCallPassesThoughItsPartysMemoryAndConnectionsAreFull`.
