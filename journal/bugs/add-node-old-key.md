# `propose add-node` put a key that was rotated away back in force

**Found by** a model-run test of the operator's tools.

**How it showed.** A node was added, its key rotated, and the node removed by a proposal. Proposed again, it carried its first key, so whoever held that one was admitted.

**Cause.** The command repeated the description that it had first written, to let an expired proposal be made again.

**Fix.** It repeats a description only for a node that has never run. Any other must be taken out of the folder, and gets new keys.

**Test.** `RunAgainTest.aNodeThatHasRunIsNotProposedAgainWithItsFirstKeys`.
