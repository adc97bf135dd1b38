# `bank move` and `add-spare` gave away the port of a stopped node

**Found by** reading, in a model-run test of the fixes to the operator's tools.

**How it showed.** Both commands accepted the peer port of a node of the same folder that was stopped, which then could not start.

**Cause.** They asked only whether the port was free at that moment.

**Fix.** Both also look at the ports that the folder's processes are set to use.

**Test.** `RunAgainTest.nobodyGetsThePortOfANodeThatIsStopped`.
