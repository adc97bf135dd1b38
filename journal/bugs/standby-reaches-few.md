# A standby that reached too few members took a seat that worked

**Found by** a model-run reading of the swap, and then shown in the simulator.

**How it showed.** One of four members was down, and another was rested by its bank. A standby that had no link to a third took the rested
member's seat. The three that were up could then not all hear each other.

**Cause.** A standby answered any member that asked, and one member is enough to put that answer into a swap.

**Fix.** A standby answers only once 2f members have asked it within 2 s, not counting one that may be leaving. A swap needs so many in any
case. The alarm says that no standby is ready only when enough members ask.

It goes by what the standby hears. A link that carries only the member's messages still passes, and the usual complaints then apply.

**Test.** `SwapTest.aStandbyThatReachesTooFewMembersTakesNoSeatThatWorks`, which failed before.
