# A liar's wait of 0 ms cancelled every refill while ledger time stood still

**Found by** a model-run test of the fixes to ledger time, in the simulator.

**How it showed.** With one liar among four, a member's fifth new key did not come within 90 s. With none it came after 36 s.

**Cause.** A wait ran from the last refill. A refill credited the shortest of any f+1 waits, and voided all the others. A liar could
offer that act itself, so choosing better waits was no cure.

**Fix.** A wait is now a total: how long ledger time has stood still since the genesis. The ledger keeps the highest total that f+1
members have vouched for. A short wait voids nothing, since the next act adds what it left out, and no time can count twice. A refill
must add a second, which bounds a liar's acts. A member counts nothing for the first 5 s.

**Not chosen.** A least length for a wait still lets a liar slow the refill where blocks are far apart. The median of 2f+1 waits needs
the liars' word when f honest members are down.

**Cost.** A use of an allowance can be credited with the 2 s before it, which the ledger had yet to count. The rate is unchanged.

**Tests.** `StandstillRefillTest.aLiarsShortWaitsDoNotHoldUpAFifthNewKey`, whose first form failed before, and `StandstillsTest`.
