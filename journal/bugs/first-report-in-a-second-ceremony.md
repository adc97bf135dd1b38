# A second ceremony got a bank's report for the first

**Found by** a model-run test of the core and the operator's tools, on real processes.

**How it showed.** A bank had signed a restart and not run `finish`. The new committee never got a quorum. Its next `restart report`
handed in the old report, whose key was in force by then, so no plan could be made.

**Cause.** A report counted as outdated only once a later block existed, and a restart's block has the time of the one before.

**Fix.** A report is also outdated once a restart has seated one of its keys.

**Test.** `BallotsTest.aBankReportsAnewAfterARestartThatItsNodeFollowedAndWithoutAKeyThatIsGone`.
