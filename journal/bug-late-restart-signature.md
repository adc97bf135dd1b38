# A late signature on a restart forks a ledger that has gone on

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** Four of seven banks signed a restart, and a dishonest fifth held back. The old committee returned, two signers cancelled, and the fifth bank paid 900,000.00 with a COMMIT certificate. It then signed, finished the restart with two others, and paid the same money again on the second ledger. This was shown once, and its control was not run.

**Cause.** A signature on a restart neither expires nor is withdrawn. `restart cancel` looks only for a promise of the present epoch, and `finish` checks only the node of its own bank.

**Fix.** None. It is open.

**Test.** `KnownRestartSignaturesTest`, marked as a known bug. In the simulator a signer that stayed down installs the restart, though the others have certified a payment beyond it. It does not run `restart cancel` or the second ledger, so a cure in that command alone needs another test.
