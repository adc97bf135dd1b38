# Offers that were rejected needlessly

**Found by** reading the exchange, and shown in the simulator. Nothing was paid, and both banks agreed.

| How it showed | Cause | Fix |
|---|---|---|
| An accepted offer ended in `AB05` after 3 s with no relay | A verdict was sent once, and was lost with its line | The payer repeats an unanswered offer every 1.5 s, and the payee answers each copy anew. An acceptance that has lapsed on its way is ignored |
| A pacs.009 to a bank with a long feed ended in `AB05` | A woken gateway reads its whole feed first, since accepting sooner could credit one payment twice | The payee says that it is reading, and the payer prolongs the offer by up to five minutes |

A longer limit for every pacs.009 was not chosen: one to a bank that is down would be pending as long.

**Cost.** A pacs.009 with no deadline of its own can be paid later than 7 s after its stamp, and its payee can cause that. A feed that takes over five minutes still ends in `AB05`. A slow verdict costs a copy of its offer every 1.5 s.

**Test.** `ReturnsTest.aVerdictOutlivesTheLineThatItWasSentOn` and `aBankWhoseFeedTakesLongToReadIsPaidItsFirstTransfer`.

## Still open: the lease of an acceptance

An acceptance lasts 3 s, so an outage just after it ends in `TM01`. A new writer knows nothing of its predecessor's acceptances, so it waits that long. `KnownOffersTest` shows both. They are the two ends of one number, as one simulated run of each variant showed:

| Lease | Outage of 0.5 s | Outage of 3.5 s | At a new writer |
|---|---|---|---|
| 0.9 s | `TM01` | `TM01` | Paid after 1.5 s |
| 3 s, as it is | Paid | `TM01` | Paid after 3.5 s |
| 8 s | Paid | Paid | Never paid |
| 8 s, and no wait | Paid | Paid | Paid at once, but two banks pay one payment |

A cure for both needs acceptances that outlive a writer and its disk. Either each goes on the ledger before it leaves, at one more operation and trip for every payment, or the nodes refuse a second credit of one payment, with a table that they do not have. Neither was built.

## No cure: a payer that is down or suspended

Its offer stays pending. A transfer that it has signed ends at its deadline, but its system may resend with a later one, and only its own bank can use up the id. So the payee sees the same whether the payment will be made or not, and any final answer could turn out false.
