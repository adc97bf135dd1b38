# Damage to the last synced vote can pass for a torn tail

**Found by** design: [the logs on disk](storage.md) had accepted it. It is open.

**Cause.** A log's mark of what is synced becomes durable only with the next sync. After a power loss, damage to the last group lies beyond the mark and is cut off
in silence. The fence then notices the forgotten vote only if a peer shows it.

**Tried, and undone.** The signing journal synced its mark too before a vote left. That cured it, at two syncs for each group of votes, and three fault tests then
failed. Beside two slow members the p99 in `SlowLeaderTest` was 56 to 60 ms over six seeds, against 49 to 53 in release 2.0.0 and a bound of about 57. `HandoverTest` was
first eased to fit, which an independent check found weaker, and is as it was again. `ArchiveTest` compared the longest wait of 24 s of faults with that of a few calm seconds,
and missed its bound by 0.2 ms with one sync too. Its periods are now equally long, which that check found fair, and it has a fixed cap of 14.7 ms as well.

**To try.** Writing each group twice in one sync, which changes the format. Writing the mark before the sync was rejected: every torn write would fence its node, and a
blackout could fence them all.

**Test.** `RecordLogTest.damageToTheLastVoteIsNoTornTailEvenAfterAPowerLoss`, which is expected to fail.
