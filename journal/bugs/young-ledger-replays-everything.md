# A young ledger restarted from its genesis

**Found by** a profile of [a large restart](../large-restart.md), and again in the members' logs of the drill `blackout` on six cores.

**How it showed.** With 15 million accounts at 20,000 transfers a second, the first member began at the genesis in five of six restarts, and replayed the ledger's whole history for 3 to 6 s or more.

**Cause.** A member's snapshot was due after 512 blocks or 625,000 units of work, the first one too. A crowded host makes few and large blocks, so that was half a minute of load. The large unit suits
whole snapshots, but it also spaced those of changes, whose cost does not grow with the state.

**Fix.** A member that has no snapshot takes one at its first block. And it writes changes as often as a small ledger's member does.
In the drill, that member then replayed 22, 39 and 3 blocks. [The 10 s are still missed](../quorum-first.md), and 100 million accounts were not timed.

At first this held only above 1.25 million accounts. It now holds at every size, unless `snapshot_operations` is below 50,000, which brings the first one soon in any case.

**Tests.** `BlackoutTest.aLargeLedgerHasASnapshotFromItsFirstSeconds` and `aYoungLedgerHasASnapshotToRestartFrom`, and in `SnapshotScheduleTest` `aMemberWithoutASnapshotTakesOneAtOnce` and
`fewAndLargeBlocksLeaveAMemberOnlySecondsToReplay`. Each failed before.

**Cost.** One more whole snapshot in a member's life, of 66 MB with 15 million generated accounts. At 20,000 a second it writes 0.25 to 1 MB of changes every few seconds.
Files of changes are more and smaller, so whole snapshots come somewhat sooner too. A day's writes were not measured again.
