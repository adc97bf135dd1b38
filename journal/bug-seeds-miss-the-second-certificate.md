# Some seeds of `forks` never reach their second certificate

**Found by** the seed search: seeds 5425 and 5491 of `forks` on 98a55315. It is open.

**How it showed.** `PROGRESS`: the plot waited 20 s for the liars' second certificate, so it never came to check a conviction.

**Cause.** Not traced. Seeds 365 and 493 failed when the plot copied the liars' disks while a block was under way, and the fence caught them. These may be more of that kind.

**Test.** `KnownSeedsTest.theLiarsOfAForkGetBothCertificates`, which runs 5425.
