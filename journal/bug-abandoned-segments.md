# An emptied node takes its abandoned branch back from its store (open)

**Found by** reading, during a model-run test of the core, and then shown on one node's storage alone.

**Cause.** `--abandon-branch` sets the data folder aside, but the node's signed list stays in its object store, and is believed at the next start. It takes more
than f liars, and a fork that lasts until blocks of it are sealed and stored. The node then serves those blocks, or stops with an alarm when fetched ones do not join them.

**Not fixed.** Voiding the whole list was rejected: it also names the history that both branches share, which other nodes may have pruned on this archive's pledge. The cure is to
check the list's segments against the kept chain, from the top down by their history roots, and to drop only those that do not join.

**Meanwhile** remove the node's `pages/NODE/` objects before it starts. It then fetches every block from peers.

**Test.** `AbandonedSegmentsTest`, which is expected to fail.
