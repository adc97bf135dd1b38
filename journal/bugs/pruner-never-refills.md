# A node set to `prune` never fetched blocks that no archive had signed for

**Found by** a model-run test of the core. Four members that pruned, with no archive, had their disks replaced one by one. Each called itself whole, and the history was gone.

**Cause.** Such a node wanted nothing below its snapshot or its first block, whatever had been pledged.

**Fix.** It wants every block above the highest height that enough archives have ever pledged, and keeps that height in `archived-N`.

**Rejected.** Going by the present pledges. They are unknown after a start, and fall while an archive checks its store, so a member whose disk is sized for a tail would begin to fetch the whole history.

**Test.** `PrunedHistoryTest`.

**Cost.** One sync for each snapshot. A wiped member fetches old blocks for as long as too few archives pledge them. A folder from an earlier release is taken to have pruned rightly: to fill one that did not, set it to `keep`.
