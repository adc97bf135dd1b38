# A dark site costs one view change

On the national sites at 200,000/s, cutting off three members took two view changes and kept waits over 200 ms for 1.7 s. The simulator
showed three faults, though not the whole 1.7 s. The rest may be members short of CPU while the backlog drains.

## The next opener could be in the leader's site

With three neighbouring seats dark, three views failed and the longest wait was 457 ms. One view change gives 227 to 237.

| Option | Verdict |
|---|---|
| An order of openers that crosses sites | The ledger must know the sites, and any member may lead before a given opener, so it is not enough |
| Skip the openers that a quorum finds silent | Who may open a view bears on safety. It needs a new signed form, and the word comes no sooner than the doubt |
| **The next opener's neighbours ask to be skipped** | Measured, with no new message, so it works beside 3.0.0. I took `turns.pml` to cover it, since that lets honest members want any seat skipped. It does not cover a lying opener that feigns a short round trip and so causes that wish: see `DarkSiteTest` |

At first every committee did so, and thirteen cases with seven members failed. Most expect everybody to take turns, but in five the p99 was still 64 to 77 ms
five seconds after leaders turned slow. So it holds only where the quorum is over 25 ms away. An opener still leads for 350 ms beside the next one,
and the loss of their site just then fails two views.

## An ordinary rate passed for congestion

200,000/s keeps about 1 MB in flight at these distances, and the bound was 512 KiB. So a short silence was never judged, and each block had 2 s.
The bound now grows with the round trip, within half the window that the leader states. A liar can still state a small window, or cause real congestion, for its turn.

`DarkSiteTest` fails without either change. Its first form passed without this one, so it now checks that its load is ordered.

## A far leader was handed every batch again

Members relayed a batch after a third of their own timeout, which is less than the round trip to a far leader. They now allow for that trip, up to two thirds.
In 21 calm seconds with 33,000 batches, relays fell from 33,086 to 165. A leader that feigns distance can withhold for a third of a timeout longer.

## Figures

Simulated at a low rate, the worst bank's p99 is 86 ms when calm, and 123 to 152 with a site dark. A central leader gives a median of 75 ms and the others up to 83,
so turns do not favour central members: 8 ms is not worth having fewer leaders. None of the three changes touches reads or an idle ledger's blocks.

Real processes on one machine of 32 cores, in turn: `sites national --rate 10000 --banks 16 --standbys 0 --seconds 12 --fault dark`. "After" also has
[the ordering queue's changes](ordering-queue.md). The p99 is of 12 s and not of a minute, and this rate is far from congestion.

| | Longest wait | Worst bank's p99 | View changes | A member's cores |
|---|---|---|---|---|
| Before | 310, 349, 248 | 200, 222, 184 | 1, 2, 1 | 1.44, 1.47, 1.45 |
| After | 272, 239, 249 | 212, 207, 210 | 1, 1, 1 | 1.24, 1.37, 1.27 |
