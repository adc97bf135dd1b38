# After a restart, an empty node took the abandoned branch from any peer that had it

**Found by** a model-run test of the core on real processes.

**How it showed.** After a fork and a ceremony, the nodes of the banks that had abandoned their branch fetched a page of it
from a node that took no part, met the kept branch, and stopped for good. In one run the ledger did not resume.

**Cause.** Below a restart's height every certificate of the old committee still counted, those of the other branch too.

**Fix.** Blocks and snapshots below a restart are accepted only with a history proof from the restart's own result, and
servers build that proof. This covers earlier epochs too, since the branches may have parted before a swap. Such a
committee's certificates, and the blocks in a member's own journal, no longer drive execution. A node that takes a page
before it has heard of the restart [leaves that branch](absent-node-above-restart.md) when it does.

**Test.** `AbandonedBranchTest.anEmptyNodeTakesNeitherBlocksNorAStateOfTheAbandonedBranch`.

**Cost.** Each page below a restart carries a history proof, which reads one stored block for each level of the tree. A
node can serve such a page only if it holds those blocks, so what lies below a stretch that every node has lost is no longer
passed on. Not timed.

**Set aside.** Having `finish` store the handovers in empty nodes would not help a node that is wiped or added later.
