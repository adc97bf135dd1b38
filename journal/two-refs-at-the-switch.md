# One payment can have two refs at the switch to version 4

In 5.0.0, a message that is stamped after the switch gets a long `ref` from a gateway that knows of the switch, and a short one from a gateway that does not. If the second is lost and the first takes the resend, the payee sees two offers. One ends as `ACSC`, and the other as `RJCT`, `paid_under_another_ref`. The customer is credited once.

These cures were weighed by reading.

| Cure | Why not |
|---|---|
| The payee reports the credit under any open offer's `ref` whose other form the seal gives | A payee that has restarted, or its second gateway, hands out the long offer too. Its system then holds two accepted offers and gets `ACSC` under both, by ticket if not by the inbox. It credits twice, which is worse than the bug |
| The payee does not hand out a short offer that is stamped after the switch | Each such payment ends as `RJCT AB05`, also where no gateway is lost. And a payee can hand it out before the switch, if its stamp is ahead |
| A payer under version 3 reads the ledger before each offer whose stamp is newer than its view | It costs a quorum read for nearly every request under version 3. It leaves the stamps that are ahead of the ledger, and a gateway that is cut off |
| Every offer whose deadline is within a minute of the switch gets a short `ref` | Both gateways then agree while they have a quorum. But all payments of that minute get the weaker seal, and a gateway of 5.0.0 would disagree for the whole minute |

None was built. Instead, [messages now need version 4](messages-need-version-4.md), and no short offer is made or handed out. `RefsTest` shows that the payee sees one offer.
