# A hand-over took away a vote that the quorum needed

**Found by.** A model-written test, while looking in swaps for [the mistake of the resize](resize-stops-the-ledger.md).

**How it showed.** Of four members one had just died, and another was rested. Its seat went to a standby whose disk hung, or whom one of the two others did not hear. The ledger stopped.

**Cause.** An attestation needs no disk, and one member that hears the standby is enough to offer the swap.

**Fix.** A standby does not attest while its block log is overdue. That is watched all the time, so no swap waits for a trial.
While a rested or suspended member sits, nodes also say with each attestation whether they can sync and whom they hear. A member offers that swap only if those who stay are a
quorum, or a quorum is in touch with the newcomer. Only what a node says against itself counts, which a liar could as well do by not attesting. So liars gain no veto, and the rules stay as they were.

`bank hand-over` also returned as soon as a node had executed the swap. A leaver that was stopped then might not have signed the handover. It now waits for the first block of the new epoch.

**What we did not choose.** Holding a hand-over back whenever the members that keep up have no vote to spare. Liars could lag on purpose, and keep a suspended bank seated.

**What is left.** The rules still accept such a swap from a liar. With f members down that is one fault too many. A swap for slowness does not check the links. It waits while any member is complained of as not voting, so only a member that failed in the last seconds is overlooked.

**Cost.** A hand-over may take one more round of 300 ms. Replacing a dead member or a cheat takes no longer.

**Test.** `SwapsAndDisksTest` and `OwnNodesTest`.

The new messages changed the random picks of `EpochsTest`, which then rested one bank 12 times in 38. The ledger rightly gave that bank no further seat. The test had assumed
that 40 picks stay within the allowances, and now restores them whenever one is used up.
