# A lost offer is closed without its flag and its neighbours

**Open.** Found by an independent test of [the cure for copies](../one-fate.md), on real processes.

| How it shows | Why |
|---|---|
| A copy with `PssblDplct` and today's date is on offer. Its original, dated yesterday, pays, and the gateway is killed. The cursor then says `release`, and a pacs.028 `RJCT TM01` | A flagged text looks five days back for its original. The closing does not know that it was flagged |
| One message has two payments with one `EndToEndId` and amount, of which only one has a UETR. The one that is lost on offer stays `PDNG` for good | The closing does not know that the other was its neighbour, and takes it for a copy |

**Cause.** `LostPayments` makes the closing from the record's text, which has the transaction alone. The flag is in the business header, and the neighbours were in the rest of the message.

**The cure to build.** The record's text has to keep both, as `QueuedText` does. Taking every lost text for flagged needs no new format, but it would hold every daily payment with an unchanged name and amount, and so make the second row common.

**Test.** `SharedFateApiTest.aFlaggedCopyOfALaterDayIsNotReleasedOnceItsOriginalHasPaid`, which is expected to fail.
