# An absent node did not follow a restart below a governance key that it has executed

**Found by** a model-run test of the latest fixes, by reading, and then shown on real processes.

**How it showed.** One of four banks replaced its governance key, and only the node of an absent bank kept those blocks. The other three restarted below them. That node did not follow within a minute of its return.

**Cause.** A node [holds a restart to its own roster](replaced-key-signs-restart.md), under which one of the three approvals is by a replaced key. The bank's signature under its new key is in the plan's file, and not in the restart that nodes pass on.

**Fix.** After the switch to version 4 of the rules, `finish` adds those signatures to the restart as further approvals of the same banks. A verifier counts only each bank's first, and a node with a later roster any that fits it.

**Cost.** Earlier verifiers refuse the receipts of a ledger with such a restart. So before the switch it is not made, and the absent node needs an empty data folder.

**Test.** `LostRostersTest.anAbsentNodeFollowsARestartBelowAGovernanceKeyThatItHasExecuted`, which failed before, and the vectors in `4/`.
