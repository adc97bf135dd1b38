# An idle member had three times as many blocks to replay as a busy one

**Found by** a model-run test of restarts on real processes.

**How it showed.** On a starved machine 6,700 idle blocks took 15 s to replay, and there could be 12,500.

**Cause.** A block counts 50 towards a snapshot, and a small one costs a cold process several times that.

**Fix.** A member also takes a snapshot at the first tick after 512 blocks, counted since its last one or since its start. It was 4,096 at first, which
[left a large ledger too slow](../slow-after-blackout.md#what-remains). The weights stay, since state transfer prices by them.

**Cost.** An idle member writes a snapshot every 100 s, and not every 42 minutes.

This bounds the replay, and does not bring starved machines within 10 s: `BlackoutTest` still shows that.

**Test.** `SnapshotScheduleTest.anIdleMemberOfASmallLedgerHasFewBlocksToReplay`. A larger state [now allows more blocks](../snapshot-wear.md).
