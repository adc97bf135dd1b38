# A paid id's lookup got 503 after a start in an outage

**Found by** a model-run test of [the fix for `own_floor`](own-floor-below-own-answer.md), which had caused it.

**How it showed.** A gateway restarted with its disk and reached no node. A resend said `applied`, but an `own_floor` lookup got 503.

**Cause.** The read's floor was raised to the newest certificate on the disk, and the index's answer did not count that certificate.

**Fix.** It does. An outcome holds at every later height.

**Test.** `OwnFloorTest.andOneThatThenReachesNoNode`.
