# A fenced member beside a slow disk started a storm of view changes

**Found by** a model-run test of the core on real processes.

**How it showed.** With syncs of 800 ms at one of four members, starting a wiped one gave 20 view changes in 45 s, and none with it left down.

**Cause.** The timeout allows for the syncs of the quickest quorum, and any member that sent anything counted towards it with its last measurements. A liar that claims quick syncs and does not vote had the same effect. So had a member with a hung disk beside a clock that was 5 s slow, since leaders stamped times that only the idle one would have accepted.

**Fix.** Only a member with a recent heartbeat counts. After f+2 view changes in ten seconds, which liars cannot cause alone, the slowest member's syncs and clock count for a minute. The cost is that in that minute a liar can stretch the timeout to about 12 s, and hold ledger time still.

**Test.** `SlowDisksTest.aMemberThatIsHeardAndSendsNoHeartbeatDoesNotPassForAQuickVoter`, `norForLongDoesOneThatClaimsQuickSyncs` and `norDoesItsClockPassForAVotersBesideOneThatIsSlow`.
