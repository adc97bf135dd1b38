# An archive took an abandoned branch back from its object store

**Found by** reading, in a model-run test of the core.

**How it showed.** In the simulator, an archive that had set a branch aside held that branch's sealed blocks again.

**Cause.** A node with an empty disk believes its own signed list in the store, which knows nothing of branches.

**Fix.** Abandoning a branch, by the command or by itself, leaves a file that has the node empty the list before it reads it.
No segment is deleted, and the old list stays with the data that was set aside.

**Test.** `AbandonedBranchTest.anArchiveDoesNotTakeTheAbandonedBranchBackFromItsObjectStore`.

**Cost.** It fetches the shared part of the history from its peers again. A disk that is emptied by hand, or lost, between the
fork and the ceremony has no such file.

**Replaced.** Emptying the list lost the shared history too. Segments are now [checked against the kept chain](abandoned-segments.md).
