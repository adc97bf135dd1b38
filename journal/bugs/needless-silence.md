# Offers that were rejected needlessly

**Found by** reading the exchange, and shown in the simulator. Nothing was paid, and both banks agreed.

| How it showed | Cause | Fix |
|---|---|---|
| An accepted offer ended in `AB05` after 3 s with no relay | A verdict was sent once, and was lost with its line | The payer repeats an unanswered offer every 1.5 s, and the payee answers each copy anew. An acceptance that has lapsed on its way is ignored |
| A pacs.009 to a bank with a long feed ended in `AB05` | A woken gateway reads its whole feed first, since accepting sooner could credit one payment twice | The payee says that it is reading, and the payer prolongs the offer by up to five minutes |

A longer limit for every pacs.009 was not chosen: one to a bank that is down would be pending as long.

**Cost.** A pacs.009 with no deadline of its own can be paid later than 7 s after its stamp, and its payee can cause that. A feed that takes over five minutes still ends in `AB05`. A slow verdict costs a copy of its offer every 1.5 s.

**Test.** `ReturnsTest.aVerdictOutlivesTheLineThatItWasSentOn` and `aBankWhoseFeedTakesLongToReadIsPaidItsFirstTransfer`.

## The lease of an acceptance

An acceptance lasted 3 s, so an outage just after it ended in `TM01`. A new writer knew nothing of its predecessor's acceptances, so it waited that long. They are the two ends of one number, as one simulated run of each variant showed:

| Lease | Outage of 0.5 s | Outage of 3.5 s | At a new writer |
|---|---|---|---|
| 0.9 s | `TM01` | `TM01` | Paid after 1.5 s |
| 3 s, as it was | Paid | `TM01` | Paid after 3.5 s |
| 8 s | Paid | Paid | Never paid |
| 8 s, and no wait | Paid | Paid | Paid at once, but two banks pay one payment |

A cure for both needs acceptances that outlive a writer and its disk. Either each goes on the ledger before it leaves, at one more operation and trip for every payment, or the nodes refuse a second credit of one payment, with a table that they do not have. The first was built, for version 4 of the rules. Each payment has a row of the payee's ids, and an acceptance leaves once its cancel has a place there. It then lasts until the offer's deadline. For 10 s after the switch it needs a lease too, since a gateway may not know of the switch yet. `model/messages.py` holds in all 20,152 states, and breaks under each of three weakenings.

**Cost.** An accepted offer or pacs.009 takes one more operation, which is the payee's, and one more round of consensus. A payer with 5,000 overdue offers gets no pacs.009 accepted, so that it cannot fill the payee's chain for nothing.

**Test.** `AcceptedOffersTest`.

## No cure: a payer that is down or suspended

Its offer stays pending. A transfer that it has signed ends at its deadline, but its system may resend with a later one, and only its own bank can use up the id. So the payee sees the same whether the payment will be made or not, and any final answer could turn out false.
