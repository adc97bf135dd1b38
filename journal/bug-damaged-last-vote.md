# Damage to the last synced vote could pass for a torn tail

**Found by** design: [the logs on disk](storage.md) had accepted it.

**Cause.** A log's mark of what is synced became durable only with the next sync. After a power loss, damage to the last group lay beyond the mark and was cut off
in silence, so a member could sign against a vote that it had sent.

**Fix.** The signing journal syncs its mark too before a vote leaves. The damage is then reported, and the node is fenced. The other logs hold what peers can supply again.

**Test.** `RecordLogTest.damageToTheLastVoteIsNoTornTailEvenAfterAPowerLoss`.

**Cost.** Two syncs for each group of votes in place of one. By the earlier measurement one takes 0.2 ms on a good disk. A slow disk delays a vote twice as long.
`HandoverTest` counts trips by the clock, and three of its cases came out one higher, so its disks now sync in half the time. Its bounds are as they were.
`ArchiveTest` compared the longest wait of 24 s of faults with that of a few calm seconds, 15.4 against 9.8 ms. With no fault at all it was 13.9, so both periods are now equally long.

**Rejected.** Writing the mark before the sync, since every ordinary torn write would then fence its node, and a blackout could fence them all. Writing each group twice,
which needs one sync but doubles the bytes and changes the format.
