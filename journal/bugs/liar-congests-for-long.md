# A liar's own bank could buy it 2 s for a block

**Found by** reading the promise that no wait passes 1 s with a site dark and one liar. An earlier entry had excused it as overload.

**How it showed.** Seven simulated members, with one dark. A bank sent 1.2 MB every 250 ms for 7 s, which honest leaders ordered promptly. The next leader cast no vote
and kept its blocks from two members, and a transfer waited 1,899 ms. It now waits 362 ms.

**Cause.** The allowance for congestion doubled with each leader under whom much was in flight, whether or not any block had been slow.

**Fix.** It doubles only for a leader under whom a block took over a quarter of its time. So it settles at four to eight times what blocks really take, and a liar adds
one doubling. A real overload, whose blocks are slow from the start, gains time as quickly as before.

**Cost.** In a long congestion, a leader that suddenly needs several times as long can lose its view, where it had 2 s. Each such view doubles the allowance.

**What is left.** Where blocks really take a quarter of a second, by load or by distance, a liar still gets over 1 s. With sites three times as far apart as the national
ones it took 1,126 ms. A fixed cap would depose honest leaders there, which is the storm of view changes.

**Tests.** `LimitsOfViewsTest`. Its first case failed before, and the one of distant sites is expected to fail.
