# A restored archive strikes its own segment from its list

**Found by.** A model-run test of the fixes to storage. It is open, and has no test yet.

**How it showed.** Three archives were restored from a pruning node's backup, whose sealed segment partly overlapped one in each store. Each rewrote its signed list without its own segment, and no node then had heights 1 to 778. The objects were still in the stores.

**Cause.** `StoredCatalogue.givesWay` prefers a rival that covers only a part of the listed segment.

**To try.** Keep a listed segment unless its rivals cover all its heights. An archive that starts with an empty data folder is not affected.
