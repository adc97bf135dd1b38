# A fenced member beside a slow disk started a storm of view changes

**Found by** a model-run test of the core on real processes.

**How it showed.** With syncs of 800 ms at one of four members, starting a wiped one gave 20 view changes in 45 s, and none with it left down.

**Cause.** The timeout allows for the syncs of the quickest quorum, and any member that sent anything counted towards it with its last measurements. A liar that claims quick syncs and does not vote had the same effect. So had a member with a hung disk beside a clock that was 5 s slow, since leaders stamped times that only the idle one would have accepted.

**Fix.** Only a member with a recent heartbeat counts, and only one that has voted within 5 s, if those are enough for a quorum. A liar can still send votes that count for nothing, so the slowest member's syncs also count while more than f views in a row have failed.

**Failed.** At first the slowest member's syncs and clock counted for a minute after f+2 view changes. A model-run test of that fix showed two new bugs. A slow disk that no quorum needed made the timeout 12 s, so one silent leader stopped payments for 14 s. And one slow clock held ledger time for over a minute, so transfers applied after their deadlines. `aSlowDiskThatNoQuorumNeedsStretchesNoTimeoutAfterAStorm` and `norDoesASlowClockThatNoneNeedsHoldLedgerTime` fail on that design.

**Test.** `SlowDisksTest.aMemberThatIsHeardAndSendsNoHeartbeatDoesNotPassForAQuickVoter`, `norForLongDoesOneThatClaimsQuickSyncs` and `norDoesItsClockPassForAVotersBesideOneThatIsSlow`.
