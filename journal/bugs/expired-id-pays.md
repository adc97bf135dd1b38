# An id that had been called expired was paid

**Found by** a model-run test of clients' records, as a lead. It showed in the simulator only, and in none of 35 tries on processes.

**How it showed.** On an upgraded ledger, a resend just after the gateway's start was `applied`. Its caller may by then have paid under a new id.

**Cause.** A horizon holds only from the switch of the rules, and a gateway could write before it had proven that switch. A gateway whose clock was behind did the same, since ids expired by the earlier of two clocks.

**Fix.** A gateway with a horizon opens only once it knows whether that holds. Ids expire by the ledger's time alone. They are still forgotten only by both clocks.

**Cost.** Up to two round trips at such a start. If the ledger's time were ahead by more than the horizon, fresh ids would expire.

**Beside it.** A writer that did not know of its successor called an id expired that the successor had on its way. The feed did not have it yet, and then it paid. `expired` now waits for the poll that proves a refusal, and is `pending` without it. That costs a round trip.

**Test.** `IdHorizonTest.anExpiredIdStaysSo…` and the next two.
