# A gateway wrote under rules that it did not know

Found by an independent study of the design, which ran a gateway that knew version 4 on a ledger of version 5. It opened a chain, accepted and paid.

**Cause.** A node stops at a version that it does not know, but a gateway never compared the version in its proofs with its own. Only the form of an opening kept an old one out.
Worse, a writer took any end of an epoch with the same members for a switch, and opened on the branch that the handover named. So it would have followed a switch to version 6 before it had any proof.

**Cure.** `RulesInForce` takes the version from the genesis, from the proof of the bank's head that comes twice a second, and from each page of the feed before any offer meets it.

| While the version is unknown | Where |
|---|---|
| The writer ends its life, with all that it has admitted, and no opening is signed. Writes get `unknown_rules`, which is also the problem of `/v1/status` and `/health` | `Tenure`, `Fitness` |
| Open offers are withdrawn, and new ones are `PDNG`, `unknown_rules` | `Offers` |
| No offer is taken and no verdict is signed, so the payer hears only from a twin that is upgraded | `PayeeHub` |

A gateway also opens only once it has seen a state, and guesses a branch only if it knows a later version than the present one. A ceremony can void the switch, and the next proven state then lifts the bar.

**Not chosen.** To halt, as for a fork, would also end reads, which are still proven. To send no letters at all would stop the mirror, and so leave texts on one disk.

**Left over.** A verdict that was handed to the notary just before the proof came is still signed. It names the branch from before the switch.
A ledger that skips from version 4 to 6 still draws one guessed opening, so version 6 must refuse this release's openings by their form.

**Test.** `UnknownRulesTest`. No node can run version 6, so the simulator gives a gateway that knows only version 4.
A real gateway of the preview paid nothing after the switch to version 5, also after a restart. It says `chain_stuck`.
