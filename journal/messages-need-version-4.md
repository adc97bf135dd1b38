# Messages need version 4 of the rules

A gateway of 5.0.0 on an upgraded ledger acted under the old rules at every start, until it had a proof. So it kept two kinds of `ref`, and two ways to let only one bank pay:
a lease from its bank's writer, and a reservation on the ledger. The [new engine](engine.md) should have to carry neither the lease nor the short offer.

A gateway now sends no message without proof of version 4. With no quorum to give that proof it answers 503, and on an older ledger 409.
Nor does it pay a pacs.008 unasked, so it writes no short seal, no pointer for a name, no sequel and no id of 3.0.0. It still reads the seals, pointers and ids at any height.

| What an earlier release may have left | What becomes of it |
|---|---|
| A letter, an unacknowledged credit or a ticket | The inbox serves it, under version 3 too |
| An offer with a short `ref` | It is rejected with `AB05`, and never shown |
| An acceptance under a lease | It ended within 10 s of the switch. No acceptance leaves until the feed is past that time, so a rival finds its credit |
| A spare that asks this writer for a lease | It gets no answer, which it takes as "not yet". It needs a lease only for a short `ref`, or during those 10 s |

| Option | Why not |
|---|---|
| Refuse the upgrade until the switch is a week old | A ledger on version 3 could then not open, though its transfers need none of this |
| Refuse payments during the 10 s as well | A sender's resend keeps its stamp, so it would lapse just the same. Letting it through pays every offer that outlasts the wait |
| Keep the errand, and always answer "not yet" | Silence has that effect after 500 ms, with no code |

The cure for [voided batches](bugs/voided-batch-ordered-again.md) was in the lease, and so had never run under version 4. It is now a condition of the reservation.
It still leaves [deadlines that outlast the ceremony](bugs/voided-reservation.md).
