# One pacs.002 ended a gateway, and another had a bulk rejected

**Found by** an independent test of the limits.

| How it showed | Cause | Cure |
|---|---|---|
| A report of 1.3 MB with an `OrgnlMsgId` of 900,000 letters used up a heap of 2 GB | Each of 4,000 rows read the group's text again, and kept its own copy | `SharedParts` refuses a document whose headers and groups, times their rows, pass 24 MiB. That holds for every type of message, and for letters. Rows are counted before any is read, and no row keeps a whole overlong name |
| 2,000 reports that each rejected the same group did so too | Each got a row for every offer, which made four million | A request's repeated group is heard once. Statuses that differ and still mean the same offers over 20,000 times get 413 before any work |
| A bulk that was confirmed offer by offer with `GrpSts ACCP` was mostly `RJCT AB05` | Each report compared all offers of the bulk, only to learn whether any still waited | `Listings.isAnyWaiting` looks at the first that does. A group that counts no more than it lists looks only at those |

Cutting long texts in `Element.text` was the first idea. It would have bounded the memory and not the time, since a header of 100,000 empty elements is searched once for each row as well.

The first cure counted only transactions as rows. An independent test of it held a thread for minutes with a wide header and 20,000 groups, so those count too.

**Left over.** A group's rejection in a call of its own still walks its bulk once, and is answered with a row for each offer.

**Tests.** `SwellingTest` and `HearingCostTest`, which counts the comparisons.
