# While the quorum needed a slow disk, no seat was refilled

**Found by** a model-run test of the core on real processes.

**How it showed.** With four seats, one dead and syncs of 1 s at another, the swap did not come in 60 s. A wiped member got no key with syncs of 600 ms. Both followed within seconds once the disk was quick.

**Cause.** Ordering allows for syncs of 2 s, and membership did not. A member counted silence only while f+1 others signed its results within 1 s. And attestations, pleas and requests for a key bore the time of the last executed block, which was already older than the 4 s that the rules allow.

**Fix.** A member's COMMITs may be later by two of the syncs that it reports. A node that is up to date dates its statements by its clock, less a second, and at most 10 s after its last block. The rules are unchanged. A fast clock thus stretches a statement's life from 4 s to 14, so members also drop an attestation that has not been repeated for 2 s. Counting freshness in blocks was dropped: blocks keep their usual rate and only take longer.

**Test.** `SlowDisksTest.aDeadMemberIsReplacedWhileTheQuorumNeedsASlowDisk` and `aWipedMemberGetsItsKeyWhileTheQuorumNeedsASlowDisk`. The simulator's slow syncs were random up to a bound, which hid most of this, so they use steady ones.
