# An absent member from an abandoned branch stopped itself at every start

**Found by** a model-run test of the fixes to the restart ceremony, on real processes.

**How it showed.** It followed the restart and set its ledger aside. Then it exited each time with `height 33 differs from the result that this node signed before`.

**Cause.** The signing record stays when a branch is set aside. The replay of the kept branch reached the height of its last COMMIT, with another result.

**Fix.** That stops no node at a height that a restart has settled, since [only the restart's history](abandoned-branch-fetched-again.md) is taken there. The key still signs no second result.

**Test.** `AbandonedBranchTest.soDoesAMemberThatSignedAnotherResultBelowTheRestart`, which failed without the fix. The script that showed the bug now passes.

**Cost.** None.
