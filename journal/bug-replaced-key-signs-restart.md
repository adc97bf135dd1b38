# A replaced governance key still reports and signs in a restart

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** A dishonest bank held the key that another had replaced, planned with the roster from before the change, and reported and signed for both. Two banks that had lost their data signed on that word, and a certified payment was undone. A node that had executed the change also confirmed such a plan.

**Cause.** A change of governance key ends no epoch, and `Plan.check` and `Restart.check` accept any certified roster of the epoch. `Rehearsal.confirm` never compares it with the roster that the node has executed.

**Fix.** None. It is open.

**Test.** `KnownRestartSignaturesTest`, marked as a known bug. It shows the node that has executed the change, and not the signers that have no ledger.
