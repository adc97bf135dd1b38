# On starved hosts a bank's gateways deposed each other

**Found by** the fault run.

**How it showed.** After a blackout on too few cores, a bank moved between its gateways for up to 8 s.

**Cause.** A spare waited at most 600 ms for a late writer, however often the bank had just moved.

**Fix.** A gateway that loses the bank within 5 s of taking it waits twice as long as it had it, up to 3 s. Each late reply that this wait covers renews it.

**Test.** `RivalGatewaysTest`. It has not been shown on real processes, where the starvation cannot be repeated at will.

**Cost.** For some tens of seconds after the bank has moved there and back, a frozen writer is replaced in up to 3 s. One takeover alone changes nothing.

**A spare that opens beside a starting primary** is no bug. The last writer's life has ended, so a spare with a caller and the primary both open. The openings name the same one before them, one applies, and the other
gateway becomes its spare. The same test shows it.
