# A key that had voted in voided epochs convicted its honest node, or stopped the ledger

**Found by** a model-run test of the core and the operator's tools, on real processes.

**How it showed.** A standby voted in epoch 3, was away during a ceremony that voided that epoch, and was seated in the new epoch 3. Two
ordinary receipts then made a proof against it. In another run it went by its record of the voided epoch, and three honest members of four
certified nothing. In the simulator it stopped at the height that it had signed before.

**Cause.** A node that left a branch kept its voting key, so that one which the ceremony had seated could vote. But the ledger uses the
voided heights and epochs again.

**Fix.** Leaving a branch marks the key as in doubt. At the next start it is fenced if it has ever voted. A key that was made for the ceremony has not, and stays.

**Cost.** One more change of key for each such node. A node that left a branch under 4.0.0 still has its key, and its operator must replace it.

**A gap in that fix.** A model-run test of it showed that a node which has lost its blocks and handovers, but not its signing record, leaves no
branch and so kept the key. Now a key is also fenced if it has voted beyond a restart that the node's disk did not show. Its record cannot tell on which
branch it did so, so on a ledger that was ever restarted, losing both blocks and handovers costs a member its key.
`AbandonedBranchTest.aNodeThatHasLostTheVoidedBlocksGivesUpTheKeyThatVotedForThem` failed before.
A third such test undid that with one crash, after the restart was stored and before the key was compared. A file now notes the open comparison first, and the same test has that case.

**Tests.** `AbandonedBranchTest.aNodeThatLeavesABranchKeepsItsVotingKeyOnlyIfThatHasNotVoted`, which failed without the fix, and the test after it.
