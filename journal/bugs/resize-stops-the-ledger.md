# A change of size stopped a ledger that was working

**Found by.** A model-run test of ordering and membership on real processes, and a model-run review.

**How it showed.** `propose seats 4` kept two members whose disks hung, or four on the two sides of a partial cut. `propose seats 10` seated
six standbys that could not reach each other. One liar could have a dead member kept beside itself, and then fall silent.
Each time the new committee had no quorum, and so could order nothing to mend that.

**Cause.** The act rested on a swap's attestations. Those name no act, need no disk, and say nothing of the links between those who will sit.
That suffices for replacing a member that does not vote, since the others were a quorum without it. The rules also accepted far more than an honest member would choose.

**Fix.** We wrote `model/resize.py` first. While an order is open:

1. Each member and standby tries its disk, and tells all the others every 300 ms whether it could vote and whom it hears.
2. Each member looks for *sound* nodes, which could vote and all hear each other both ways. It needs every newcomer, and a quorum of the next committee plus the smaller f of the two sizes.
3. It signs the seats that it chose. Version 4 of the rules takes only seats that f+1 members have signed, so an honest member chose them.

Slow disks and wrong clocks go first in a shrink, so the smaller committee does not gather the faults that the larger one bore.

**What we did not choose.**

| Design | Why not |
|---|---|
| A sound quorum is enough | A liar among them falls silent. The model finds that at once |
| The whole next committee signs the seats | A liar says that it is ready and never signs. Getting round it takes timeouts and turns. With f+1 signatures nobody's is needed |
| All must be sound when the committee grows | One dead member of four would hold up growth to seven, which bears it and a liar |
| The rules check signed lists of links | Safe, but the quickest liar still picks among the safe committees, such as one in a single site |
| No change of size before the switch | It would take a working command away from an upgraded ledger |

**Before the switch** the act stays that of version 3. Release 4.0.0 hangs up at a new kind of message, so the word of step 1 travels as an offered act, which
it drops. Members choose in the same way, and an honest leader orders only its own choice. A node of 4.0.0 says nothing, and does not count as sound.
A leader that lies, or runs 4.0.0, can still order what those rules accept. Refusing to vote for that block is no cure: a later view may have to keep it, and would then never open.

**What is left.** A fault that begins in the last second or two before the act is not yet seen, and a liar can keep signatures for 4 s. The same fault just after the change would stop the ledger too.
The model shows that one liar cannot keep the size. Several might, by telling the members different things, and so can a standby that nobody can replace.
Nobody asks whether gateways reach the next committee, or any bank could hold a change up by saying no. In the simulator a gateway that reached only two of four, or four of ten, went on paying.
Its reads waited, since they need a quorum's answers.

**Cost.** An order now waits where it used to go through at a risk, such as growth from seven to ten with two members down. While it is open, each member and standby makes up to three more syncs a second.

**Test.** `ShrinkingTest`, `ResizeTest` and `ReseatTest`. Four of their cases were expected to fail before. The plot `resize` draws lasting faults and liars, and heals nothing until the ledger has gone on.
Its first 600 seeds pass. In 513 the size changed under the faults, and 107 ended with a ceremony. Without the trial of disks seed 14 fails, and without the check of links seed 54.
The first 100 do not miss the room for liars, so that has a case of its own in `ResizeTest`.
