# Two members that were slow in different ways started a storm of view changes

**Found by** a model-run test of the core on real processes, as a lead, and then reproduced in the simulator.

**How it showed.** One of four members had a slow disk, and another a slow link or a slow clock. Four to six views ended in every 10 s, for as long as that lasted. A slow clock beside a slow link did the same.

**Cause.** The timeout allows for the quickest quorum, and that was chosen anew for each measure. The round trip left out the far member, the sync left out the slow disk, and neither knew that a member whose
clock is behind refuses the leader's time. No real quorum was that quick, so only the doubling after failed views let blocks through, and it wore off.

**Fix.** One set of members counts for all three. Those whose clocks would refuse the time that leaders stamp are left out, this node included. The rest are ranked by a round trip plus two syncs.
After the first two view changes, none of the five cases had another in 70 s. On real processes, four such pairs gave 0 to 3 view changes in their first 25 s, one run each, where they had given 9 to 14.

**Why it stretches nothing in vain.** With one slow member the set is the same as before. A liar that claims a slow clock gains what it would by not voting. Ledger time is stamped as before.

**Wrong at first.** Every clock over half a second behind was left out, though it refuses only a leader whose own clock is fast. A model-run test of the fix had two such members beside a slow disk, and a frozen leader then cost 2 s and not 0.15. The latest time that a leader would really stamp now decides, which `PeerHealthTest` shows.

**Not covered.** A liar that sends only some of its votes still passes for a voter, so beside a slow disk it can have views end. Blocks keep coming, as [the earlier entry](fenced-member-starts-view-storm.md) says. `SlowDisksTest.norDoesALiarThatSendsOnlySomeOfItsVotes` is the known failure.

**Test.** `SlowDisksTest.twoMembersThatAreSlowInDifferentWaysStartNoStorm`.
