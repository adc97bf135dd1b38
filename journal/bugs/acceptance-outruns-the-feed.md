# An offer was accepted just after its payment had been credited unasked

**Found by** `ConsentApiTest`, which failed in one of three runs on a loaded machine.

**How it showed.** One bank paid under a UETR, and another then offered that payment. It was `ACSC`, and not `RJCT AM05`.

**Cause.** The payee's gateway judged by its feed, which had yet to show the credit. A payment that is made unasked reserves nothing.

**Fix.** An acceptance leaves only once the feed has been read up to its reservation. Before the switch a reservation has no height, so the race stays there.

**Cost.** An acceptance can wait for one more page of the feed. That was not timed.

**Test.** `ReturnsTest.aCreditThatThePayeesFeedStillLacksStopsAnotherBanksOfferOfThatPayment`.
