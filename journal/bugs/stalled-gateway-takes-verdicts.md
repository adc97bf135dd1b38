# A gateway whose disk hung took verdicts that it could not send

**Found by** a model-run test of the clients, on real processes. It came with [holding answers for the disk](own-floor-below-own-answer.md), and was never released.

**How it showed.** Every offer that a TypeScript payee accepted ended in `AB05`, beside a sound spare.

**Cause.** The verdict got 200 from memory, so the client never tried the spare.

**Fix.** A gateway whose problem is `stalled` answers a verdict with 503. It knows that 2 s into a sync, so a verdict that comes sooner is still taken, and its offer may run out.

**Test.** `AcceptedOffersTest.aGatewayWhoseDiskHangs…`, which failed before.
