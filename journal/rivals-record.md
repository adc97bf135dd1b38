# A record of rivals under version 5

## The problem

[Version 5 of the rules](window.md) lets any gateway of a payee accept by itself, and leaves it to the ledger to decline a second credit. It could be released only after a record
on real processes had shown none. The drill [`message-record`](message-record.md) had rivals by UETR, but no switch, wipe, outage, ceremony or quota. Neither it nor its extension was written by the author of version 5.

## What the drill gained

- Two to four banks offer one payment, by UETR or by `TxId` alone. Their amounts are equal, a third apart, double, or a cent over double. Payees accept many of them at one moment and at different gateways.
- Three of the seven banks have deadlines of 25 s. With the usual 7 s, every offer would end before the window of 10 s could matter.
- A participant has a quota of 40 credits, and sends bulks of 70 to both of its gateways.
- Gateways are also wiped or paused for 12 s, and half of the members stop for as long.
- At the switch one gateway still runs 5.0.0, one is killed, one sleeps through it, and one is wiped just after it.
- The check knows deadlines, the ids of reservations and the alert's counter, and `audit` replays the ledger. It must notice 26 doctored records.

## The runs

Each had four members, two standbys and four gateway processes. The machine's load was 130 to 400 on 32 cores, so they say nothing of waits. A *contest* is a payment that several banks sent.

| Seed | Ledger | Ceremonies | Transfers | Contests | Wholly under version 5 | Across the switch | Rivals that the ledger declined | The check at the time |
|---|---|---|---|---|---|---|---|---|
| 1 | Founded on 5 | 0 | 2,245 | 510 | 510 | 0 | 63 | Failed by the drill's two errors |
| 2 | Switched | 0 | 5,522 | 1,042 | 580 | 23 | 36 | The same |
| 3 | Switched | 2 | 4,260 | 851 | 436 | 19 | 48 | The same |
| 4 | Founded on 5 | 1 | 4,979 | 1,065 | 1,065 | 0 | 143 | Passed |
| 5 | Switched | 0 | 6,559 | 1,424 | 553 | 21 | 54 | Passed |
| 6 | Switched | 0 | 6,076 | 1,235 | 416 | 61 | 37 | Failed by an overtaken acceptance |
| 8 | Switched | 2 | 4,099 | 733 | 406 | 50 | 46 | Failed by one too, and by a late reservation |
| 9 | Switched | 0 | 1,594 | 429 | 153 | 48 | 13 | Passed |
| 11 | Switched | 0 | 4,400 | 942 | 331 | 50 | 41 | Passed, with one overtaken acceptance |
| 12 | Founded on 5 | 0 | 1,523 | 222 | 222 | 0 | 32 | Passed |

**No acceptance of version 5 led to a second credit.** No final answer was false, every offer's outcome reached its payee, and nothing lapsed before its deadline. The ledger declined nothing as `acceptance_too_old` or
`quota_exceeded`, though the participant was held at its quota. A ledger that was founded on version 5 had no reservation, and each calm payment was one operation. All ten audits were sound. Only the last two runs had the final drill, and the gateways' pool of threads.

## What failed, and how the check changed

The saved records were checked again after each change. Only seed 3 was run twice: the drill had first asked for a ceremony on a running ledger, which is refused.

| Failure | Cause | Now |
|---|---|---|
| Transfers that nobody had sent | The drill's error. Rivals share a `TxId` only with one `DbtrAgt`, and a bank pays for another's customer from its default account | The check finds a case by the credited account |
| `AC02` with no cause | The drill's error. It paid such a customer's payment unasked, which has no default account | Only the debtor's own bank pays unasked |
| **One UETR credited with 246.29 and then with 123.14** | Version 4, before the switch. A reservation does not hold back a rival of over twice its amount, and its holder can still pay afterwards. The design knew that, and the manual did not say it. The alert counted it | The manual has the limit. The check counts such *overtaken* acceptances, and allows them only for an offer from before the switch. There were three |
| A reservation 55 blocks after the switch | It was for a bank whose gateway had just woken, presumably with a feed from before the switch. The design allows that, and the payment was credited once | On a ledger that has switched, the check begins once that gateway is long awake |

## A test that could not fail

The hardest case is an acceptance of version 4 that pays after the switch, beside a rival. So a payer's gateway makes 40 offers and sleeps, their payees accept, the ledger switches, other banks offer the same payments, and the sleeper wakes.

A build whose `Lookout` looks up no reservation **passed** that, with seed 7. The payee's gateway still had the first offer in memory, and held the rival back by that. The drill now kills that gateway in between. The broken build then credited 23 payments twice,
and the true one none with the same seed.

## The tests that version 5 changed

`VoidedBatchesTest`, `VoidedReservationTest`, `AcceptedOffersTest`, `RivalOffersTest`, `ReturnsTest`, `AskThenPayTest` and `Plots.switchRules` are as strict as before. Each keeps its assertion for version 4.
The plain copy of `ReturnsTest` is now tested only under that version, since it is the case that version 5 gives up.

## Not tried

No ceremony voided a certificate, no node lied, no connection was cut, and no ledger came from version 3. The load was a few dozen payments a second, so no gateway gathered its work in beats. No payment waited in the queue.
