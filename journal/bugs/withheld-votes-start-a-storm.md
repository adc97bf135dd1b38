# A liar that sent only some of its votes started a storm of view changes

**Found by** a model-run test of an [earlier fix](fenced-member-starts-view-storm.md), in the simulator.

**How it showed.** One of four members had syncs of 500 ms, and a liar kept its FINALIZEs. Views ended for as long as it did.

**Cause.** The timeout allowed for the quickest quorum, which included the liar. The slow member counted only while views failed in a row, and
the doubled timeout was forgotten after 10 s.

**Fix.** A member remembers for a minute how long a block was overdue under each leader (`BlockWaits`). A wait that it has seen under f+1 leaders
came about under an honest one. It then allows up to four times that, but no more than the slowest and the farthest member need. Each further late block renews it.

| Not chosen | Why |
|---|---|
| Counting as a voter only who sends both kinds of vote | A liar can send them to some members, or now and then |
| The slowest member's word alone, after some view changes | It was tried before: a disk that no quorum needed gave a silent leader 12 s |
| Leaving out the leader's own word on its disk | The slow member leads too, and each of its turns would end a view |

**Cost.** Two or three views end before the members have learnt it, and again if the liar behaves for a minute. Meanwhile a leader that is heard
and censors has as long as the slow voter needs. A silent one is left as soon as ever.

**Tests.** `SlowDisksTest.norDoesALiarThatSendsOnlySomeOfItsVotes`, and `WithheldVotesTest` with four kinds of liar, a far member and seven seats.
