# An emptied node took an abandoned branch back from its store

**Found by** reading, during a model-run test of the core.

**Cause.** A node with an empty disk believed its own signed list in the object store, which knows nothing of branches. `--abandon-branch`
[had the node empty that list](abandoned-branch-in-object-store.md), but a disk that is lost or emptied by hand had no such mark. And an emptied list also
forgot the history that both branches share, which other nodes may have pruned on this archive's pledge.

**Fix.** The list is never emptied, and the mark is gone. Once a node knows of a restart ceremony, or its log contradicts a listed segment, a stored segment counts only if it joins the blocks
above it by its history root, or has a valid certificate from after the last restart (`KeptChain`). Of a segment that reaches across the fork, the shared part is copied. While segments wait, the node fetches
missing blocks from the top down, so it needs from its peers only what lies above the shared history. Entries that it took before it learnt of the restart are checked then, and until that is done it pledges nothing and
keeps its log.

**Test.** `AbandonedSegmentsTest`, and two stories in `AbandonedBranchTest`.

**Cost.** An emptied node whose store has nothing from after the last restart serves its stored blocks only once it has fetched those above them.

**Limit.** Until an emptied node has heard of the restart from a peer, it holds the old branch. Its peers and gateways believe nothing below a restart that is not in that restart's history.
