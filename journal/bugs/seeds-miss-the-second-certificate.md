# Some seeds of `forks` never reached their second certificate

**Found by** the seed search: seeds 5425 and 5491 of `forks` on 98a55315, and 7000490 on b6848aff.

**How it showed.** `PROGRESS`: the plot waited 20 s for the liars' second certificate, so it never came to check a conviction.

**Cause.** The plot, and not the product. [It copied the liars' disks](rollback-plot-fences-its-liars.md) once five members had signed the newest
block's result. In the first two seeds a liar signed that result under a millisecond later, as the sixth. An honest member of the second side put that signature
into its certificate, and showed it to the liar after the rollback. The liar's fence rightly took the disk for an old one, and the side had no quorum.

**Fix.** The plot also waits until every liar has sent its COMMIT for the newest block. That is its last statement on a block, and is on its disk before
it is sent. All that it signs later is confined to the first side. No limit or check has changed.

**Test.** `SeedsTest.forksThatOnceDidNotComeAboutAreMadeAndProved`. All three failed before.
