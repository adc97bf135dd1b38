# A member that had lost some links started a storm of view changes beside a slow disk

**Found by** a model-run test of the core on real processes.

**How it showed.** With syncs of 1.2 s at one of four members, another lost two of its three links. A view ended every 5 s, and payments stopped for 17.5 s. With that member cut off wholly, one view ended.

**Cause.** The timeout allowed for one quickest quorum, of the members that this node had seen vote. A member that does not hear a leader cannot vote in its turn, so that turn needs the slow disk.

**Fix.** Heartbeats name the members that their sender does not hear. The timeout allows for each leader's quickest quorum among those that hear it. A member counts as cut from a leader only if this node has heard that leader over half a second later, so a leader that falls silent for all stretches nothing.

**Cost.** Eight bytes in a heartbeat. A liar can use them to make the timeouts allow for a slow disk, but only where it could do so by not voting.

**Not chosen.** Leaving out members that hear no quorum does nothing with seven seats, where one that has lost two links still hears five. Leaving out members that doubt the leader would stretch the timeout just when a leader falls silent.

**Test.** `SlowDisksTest.norDoesOneThatHasLostSomeOfItsLinks`.
