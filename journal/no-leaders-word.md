# No deadline or skip on one member's word

## The problem

Two rules of [dark-site.md](dark-site.md) were built without a model, and each trusted one member. A leader that stated a tiny window passed for congested, got 2 s for
a block, and stopped the ledger for 3.3 s. An opener that forged its echoes had honest members ask to be skipped. And an opener led beside the next one for 350 ms.

`model/sites.py` and `model/patience.pml` came first this time. Each breaks when its old rule is put back.

## Who shares a site

| Option | Verdict |
|---|---|
| A quorum compares its round trips to the two | The opener answers those too, and can seem to be in any site |
| An opener hands over with its first block if the next is in its site | An honest opener's turn is the only one that liars cannot take, and it would be one block |
| **The roster's locations, and seats that cross sites** | The consortium approves both. Views still go seat by seat, so no voting rule or proof changes. A verifier must order the founding seats the same way |

A consortium that gives no locations loses the rule. A restart's committee sits in the order that the banks signed until its epoch ends: at first it was reordered too, and three of 55 seeds found that no plan then matched its rehearsal. The earlier entry rejected an order of seats because the ledger did not know the sites, which it did.

## What congestion buys

Ignoring the stated window is not enough. The liar's own bank can send 3 MiB, and a liar needs no congestion to order only the 16 batches that it owes.

| Option | Verdict |
|---|---|
| Voters check each bank's fair share of the bytes | A liar then rations all banks alike |
| Turns of 500 ms for all | Still over a second with a view change, and each handover costs a trip |
| No allowance at all | Overload deposed honest leaders before there was one: see [pacing.md](pacing.md) |
| **100 ms, doubled for each further leader that the congestion outlasts** | Overload outlasts every leader, and a liar's does not |
| **Members urge a leader out when any batch is late** | It needs no cause, so it covers lies that nobody has thought of. A false alarm costs a handover, so it needs no excuses |

## What the tests then found

Simulated, with 13 members, site a dark and 8 MB/s. The longest wait in ms:

| The liar | Without | With | The change |
|---|---|---|---|
| Starves one member, and signs no result | over 1,000 | 326 | Blocks were final, so nobody doubted. The starved member fetched towards the newest finalization, which had moved on by each answer, and so it executed nothing. It now keeps to one target. It also no longer asks the dark members. The two were measured together |
| Starves two, and its bank congests | 983 | 636 | It handed over when urged, and the new turn restarted the clock of its stalled blocks |

The old test of the first passed only because both of its victims were in the dark site.

## What remains

By arithmetic, a liar that opens the view after the dark leader's, congests it, and uses each deadline to its end holds a transfer for about 1 s, before any
member's lag. [A later test](bugs/liar-leads-twice.md) plays that, and found a worse liar. Under lasting overload a liar still gets 2 s. The first turns of a real overload have less time than before.
