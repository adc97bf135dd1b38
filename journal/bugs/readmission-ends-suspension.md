# Readmitting a bank ended its suspension

**Found by** a model-run test of ordering and membership, on real processes.

**How it showed.** The governors replaced a suspended bank's keys with `propose readmit`. It could then pay and be paid, and nothing had said so.

**Cause.** `AdmissionRules.readmitted` built the bank anew from its description, which has no standing.

**Fix.** From version 4 of the rules the bank keeps its suspension. Only `reinstate` ends it. It needs the switch.

**Test.** `StandingTest.onlyAReinstatementEndsASuspension`, which failed without the fix.
