# After `silence_millis` was lowered, dead members kept their seats

**Found by** a model-run test of ordering and membership, on real processes.

**How it showed.** One swap was made under a silence of 20 minutes. With the parameter back at 6 s, the next dead member was not replaced.

**Cause.** An allowance is stored as the time at which it is full again, and was compared with the new refill. One old swap counted as 200.

**Fix.** From version 4 of the rules, a change of the parameter scales the three allowances of swaps in proportion. It needs the switch.

**Test.** `StandingTest.aSwapUnderALongSilenceCountsAsOneSwapOnceTheSilenceIsShortAgain`, which failed without the fix.
