# Padding that became final in the next view cost its proposer nothing

**Found by.** A model-run review of ordering, in the simulator.

**How it showed.** A leader had members lock on junk and resigned. Two liars of seven had nine bursts of 8 MiB certified in 30 s, and lost no turn.

**Cause.** A leader was demoted only through a doubt, and blocks of an earlier view raise none.

**Fix.** A member whose executed blocks pad is demoted in whichever view they become final. A view's opener cannot be skipped, so this lowers the rate and does not bound it.

**Test.** `RepeatedPaddingTest`. Both cases failed before.
