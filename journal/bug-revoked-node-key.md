# A revoked node key could read from a starting node

**Found by.** The manual admitted it.

**How it showed.** Until a node had loaded its state, it accepted the keys of `roster.json` or of the genesis. A file with a false height kept it on those for ever.

**Cause.** The node did not keep what it had seen.

**Fix.** It keeps the newest executed roster and the revoked node keys in `data/pinned`, and starts from those. The file counts only while the node is behind it, never for a revoked key, and not past the first block made since the start.

**Test.** `PinningTest`.

**Cost.** One synced write on the execution loop for each change of the roster.
