# A kill could lose a watcher's alarm about a false signature

**Found by** reading, in a model-run test of the fixes to storage.

**How it showed.** Not on real processes. A watcher checks a block's batch signatures before it stores the block, and a replay checks none.

**Cause.** The alarm was posted to another loop while the block went on to the disk. A kill in between left the block stored and no alarm.

**Fix.** The alarm is written on the caller's thread, before the block goes on. A watcher that cannot audit its skipped blocks also said so only in its own status, and now raises `audit_stuck`.

**Test.** `AuditedBlocksTest.theAlarmIsOnDiskBeforeItsBlockGoesOn`. The other alarm tests there assert the height again, as `AuditLaneTest` did.
