# A lost offer was closed without its flag and its neighbours

Found by an independent test of [the cure for copies](../one-fate.md), on real processes. No release had the bug.

| How it showed | Why |
|---|---|
| A copy with `PssblDplct` and today's date is on offer. Its original, dated yesterday, pays, and the gateway is killed. The cursor then said `release`, and a pacs.028 `RJCT TM01` | A flagged text looks five days back for its original. The closing did not know that it was flagged |
| One message has two payments with one `EndToEndId` and amount, of which only one has a UETR. The one that is lost on offer stayed `PDNG` for good | The closing did not know that the other was its neighbour, and took it for a copy |

**Cause.** `LostPayments` made the closing from the record's text, which had the transaction alone. The flag is in the business header, and the neighbours were in the rest of the message.

**Cure.** The record's text keeps both, in 11 more bytes. They are one type, `Surroundings`, which the queue's text has too, and `Surroundings.paymentIn` is how both make a payment from a kept text.
The other readers of a lone transaction decide nothing about copies. No release has stored a record, so the form changed in place.

Taking every lost text for flagged needs no new format, but it would hold every daily payment with an unchanged name and amount, and so make the second row common.

**Seen on the way, and not cured.** If one of two such neighbours has a settlement date other than the day of its stamp, and the other has none, the second is held as a `possible_duplicate` once the first has paid.
A resend of the whole message gets the same answer. The cause seems to be that a crowd's members still leave their message's name under the day of the stamp.

**Tests.** `SharedFateApiTest.aFlaggedCopyOfALaterDayIsNotReleasedOnceItsOriginalHasPaid` and `aLostOfferIsNoCopyOfItsNeighbourWhichHasPaid`. Both failed before.
