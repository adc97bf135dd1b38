# An emptied node takes an abandoned branch back from its store

**Found by** reading, during a model-run test of the core. It is open.

**Cause.** A node with an empty disk believes its own signed list in the object store, which knows nothing of branches. `--abandon-branch`
[has the node empty that list](bug-abandoned-branch-in-object-store.md), but a disk that is lost or emptied by hand has no such mark. And an emptied list also
forgets the history that both branches share, which other nodes may have pruned on this archive's pledge.

**To try.** Check the list's segments against the kept chain, from the top down by their history roots, and drop only those that do not join.

**Test.** `AbandonedSegmentsTest`, which is expected to fail.
