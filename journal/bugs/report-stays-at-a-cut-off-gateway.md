# TypeScript's reports never left a gateway that was cut off

**Found by** a model-run test of the clients, on real processes.

**How it showed.** Each `report` threw `unavailable`, while the spare could give it.

**Cause.** The first gateway had the whole timeout, so the second was asked with none left.

**Fix.** The next gateway is asked too once a third of the timeout has passed in silence.

**Cost.** A slow report may be made twice.

**Test.** `report-failover.test.ts`, which failed before.
