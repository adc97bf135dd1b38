# A liar's wait of 0 ms cancels every refill while ledger time stands still

**Found by** a model-run test of the fixes to ledger time, in the simulator.

**How it showed.** With one liar among four, a member's fifth new key did not come within 90 s. With none it came after 36 s.

**Cause.** A refill takes any f+1 waits and credits the shortest, here 0 ms, but `LAST_REFILL` voids all the time waited. Mending `StandstillWatch.plan` is not enough, since a liar can offer that act itself.

**It is open.** The test is `StandstillRefillTest.aLiarsWaitsOfNoLengthDoNotHoldUpAFifthNewKey`.
