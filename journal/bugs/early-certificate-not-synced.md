# An early answer rested on a certificate that was not on disk

**Found by** the journal's own list of limits, a model-run review, and a model-run test with a frozen file system.

**How it showed.** A power loss within a second took the bank's only copy. A failed sync was never seen, and the one slot of the newest COMMIT certificate could tear.
A hung disk stopped the loop in a page fault of the mapped file, with every bank on its thread.

**Cause.** The file was written through a mapping to save the loop a wait, and synced later by a task whose result nobody held.

**Fix.** A thread of its own writes and syncs the file in groups, and callers are answered when the sync has returned. If the COMMIT certificate comes first they are answered from that,
so a slow or hung disk costs two trips at most. A failed sync stops the gateway. Two slots take turns at the newest COMMIT certificate, which is chosen by epoch first, since a restart can lower the height.

**Test.** `GatewayDiskTest`, `EarlyFileTest`.

**Cost.** One `fdatasync` before each early answer, and one thread for each gateway. On a disk whose sync takes longer than two trips between members, early answers gain nothing.
