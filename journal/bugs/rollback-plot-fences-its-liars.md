# The simulator's rollback fenced its own liars

**Found by** the seed search: seeds 365 and 493 of the plot `forks`.

**How it showed.** The second certificate of the fork never came, since a liar had destroyed its key.

**Cause.** The plot, and not the product. It copied the liars' disks while a block was under way. That block became final on both sides with
votes that the copies lacked. The liars run the honest replica, whose fence saw such a vote and rightly took the disk for an old one.

**Fix.** The plot waits until every proposed block is certified before it copies the disks, as the desertion does. A seed in which none is under
way runs as before, and no limit or check has changed.

**Test.** `SeedsTest.forksThatOnceDidNotComeAboutAreMadeAndProved`. Both seeds failed before, and over 1,100 seeds of the plot passed after.
