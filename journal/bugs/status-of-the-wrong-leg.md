# A pacs.028 gave another leg's status

**Found by** a model-run test of messages between banks, and by a model-run check of clients' recorded calls.

**How it showed.** B02 passed a payment on before it answered B01's offer, asked about that offer, and heard `ACSC` of its own transfer. A cent from the payee under the UETR likewise settled a payer's open offer.

**Cause.** Whichever single use of the id existed was reported, whatever its banks and direction. An open offer was no leg, and an unknown `InstdAgt` was none.

**Fix.** `Statuses` gathers all legs, settled or on offer, and keeps those between the request's banks, in the direction that its agents give, and with its amount and currency. It gives a final status only if one is left. Another bank's plain transfer, under an id that a message could have, counts only if the request gives more than that.

**Not chosen.** Requiring the direction. A request with only a UETR and an `InstdAgt` is the same bytes for both ways, and the manual and the standard each use it for one. It gets the only leg between the two banks that the gateway knows. That can be the other bank's, if it has sent a message under the same UETR while this bank's own is unsent, or on offer at its other gateway.

**Cost.** A request that gives no direction and finds only the bank's own cancel waits 0.5 s, or 2 s at a gateway that has just begun to listen, for an offer that may still arrive.

**Test.** `StatusRequestsApiTest.theLegOnwardNeverAnswersForALegThatIsStillOnOffer` and `thePayeesCentUnderItsUetrNeverSettlesAPayment`.

**Checked** by a model that did not write the fix, by reading. The two changed expectations of `StatusRequestsApiTest` are as strict as before, and the meddling seeds only add work and a check. The doubt that is left is real, since both meanings are the same bytes. But it has a cure: `PDNG` for every request with no direction. It is kept for the sake of existing callers, and is no true limit.
