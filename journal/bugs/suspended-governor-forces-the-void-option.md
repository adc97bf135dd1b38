# With a suspended governor, every plan needed `--void-lost-blocks`

**Found by** a model-run test of the core and the operator's tools, on real processes.

**How it showed.** `restart plan` asked for the suspended bank's report, and refused it when it was given.

**Cause.** A report was checked like a vote.

**Fix.** A suspended bank's report counts as a participant's does: it vouches for that bank's books, and adds nothing to the two thirds.

**Not chosen.** Not asking that bank, since lost blocks may have reinstated it.

**Test.** `RestartSignaturesTest.aSuspendedGovernorVouchesForItsBooksAndHasNoVote`, which failed without the fix.
