# The wait while a site is dark

## The problem

On separate machines a dark site sometimes cost three view changes: one for silence, and two for stalls under honest leaders. Nine of the ten members that are left must
vote, so two slow ones hold up every leader alike.

All figures are simulated, with 13 members on the national sites, site a dark with the leader, five banks and no CPU time, unless a row says otherwise. Waits are in ms.
Each row takes out one change, with one seed unless it lists three.

## What was kept

| Change | The run | Without | With |
|---|---|---|---|
| The quorum's round trip forgets a silent member after 100 ms, not 2 s | Every disk hangs for 150 ms as the new view begins: view changes | 2 | 1 |
| A view's first block has two round trips more | The same | 2 | 1 |
| A member states its lag with its syncs | Three voters stop for 20 to 160 ms, over and over: view changes | 1, 2, 2 | 1, 1, 1 |
| | The same: longest wait | 286, 342, 315 | 289, 319, 286 |
| Nothing is relayed to a leader that is silent | Relays | 224 | 5 |
| The next opener's site leads once its loss would leave no quorum | Median and p99 while dark | 108, 145 | 102, 143 |
| A swap prefers the site with the fewest seats | Site a dark: the same standbys either way. With c dark, the old choice gave a fourth seat to a and none to c | | |

The first three gain nothing while members are quick, and they lengthen a liar's time by the quorum's lag. The first form of the first fell back on all members whenever too
few had been heard. So the dark ones counted again just when the slow ones paused, and a test caught that.

The drain is not what costs. At 200,000/s from 30 banks, with CPU time, the longest wait is 268 ms against 266 before, and 238 at a low rate. Relays fell from 1,844 to none.
Three swaps take one epoch, in which the longest wait is 199 ms. While dark, the p99 of 143 is four trips of 32 ms with the syncs and one block interval.

## What was not

| Option | Result |
|---|---|
| Only central members lead | A p99 of 135 for 143 while dark. Members would skip themselves, and liars would not |
| A swap fills the fullest sites, so that the quorum is near | A median of 63 for 68 afterwards, and the same p99. Two sites then have four seats, and losing either leaves no vote to spare |
| A far leader gets longer for a relayed batch | By arithmetic it is deposed. It is not, since the members beside it relay first |
| A member relays for 16 banks a tick at most | With 1,000 banks that all miss the leader, and CPU time: a fifth of the relays and a median of 83 for 105, but a longest wait of 355 for 130 |

A leader that pauses for over 30 ms still costs a view change: three to six in seven seconds, when members stop at random for up to 100 ms.

With more than 64 banks, claims are looked at on every third tick, since they were 15% of the ordering thread on real machines. When 1,000 banks all miss the leader, that raises
the longest wait from 130 to 161 ms. The CPU that it saves was not measured.
