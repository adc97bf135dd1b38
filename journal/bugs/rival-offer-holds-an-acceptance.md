# Another bank's offer held an accepted one back until it ran out

**Found by** a model-run test of the gateways, and by a fault run.

**How it showed.** Two banks offered one payment. The payee accepted the second at once, and both heard `RJCT AB05`.

| Cause | Fix |
|---|---|
| The first had been accepted and declined. Its reservation lasted until its deadline, and only the memory of a gateway that had seen it end knew better | That gateway releases it with a cancel, which the others look up |
| Two gateways got the offers in opposite orders. A verdict that was posted where its offer was held back waited for one that nobody answered there | An accepted offer waits for no unanswered one. The reservation decides between them |

The fault run's case was on a starved machine just after a blackout, and its record does not show where verdicts went. So the second cause is inferred for it.

**Not chosen.** Asking the first payer. That takes the ticket's voucher, or any bank could learn what became of an id that it can guess. Syncing the outcome would not help a spare or a new disk.

**Cost.** One more cancel for an accepted offer that ends unpaid before its deadline. If all of the payee's gateways miss that end, the reservation holds until its system asks by the ticket, or until the deadline.

**Test.** `RivalOffersTest`.
