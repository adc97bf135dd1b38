# A restored archive struck its own segment from its list

**Found by** a model-run test of the fixes to storage.

**How it showed.** Three archives were restored from a pruning node's backup, whose sealed segment partly overlapped one in each store. Each rewrote its signed list without its own segment, and no node then had heights 1 to 778. The objects were still in the stores.

**Cause.** The list in the store was a copy of the catalogue, whose entries never overlap. So whatever a data folder lacked or could not enter was struck out, though a data folder may be old or another node's.

**Fix.** The list only grows: each write joins the catalogue to what is listed. `Reclaimer` then has the catalogue hold every listed height. Where a listed segment overlaps a sound entry, its other
heights are copied into a new segment. It looks again after any damage, so a listed segment also stands in for an entry that turns out to be missing.

**Test.** `PledgedBlocksTest.aSegmentThatOverlapsOnlyAPartOfAStoredOneCostsNoHeight`.

**Cost.** The store keeps up to two more segments for each such restore, and the list keeps about 150 bytes for each segment that was ever replaced.

**Rejected.** Letting the listed segment displace its rivals, which loses their other heights. Overlapping entries, since sealing, repair and the inventory all rest on there being none.
