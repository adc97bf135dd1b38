# A pacs.028 gave another leg's status

**Found by** a model-run test of messages between banks, and by a model-run check of clients' recorded calls.

**How it showed.** B02 passed a payment on before it answered B01's offer, asked about that offer, and heard `ACSC` of its own transfer. A cent from the payee under the UETR likewise settled a payer's open offer.

**Cause.** Whichever single use of the id existed was reported, whatever its banks and direction. An open offer was no leg, and an unknown `InstdAgt` was none.

**Fix.** `Statuses` gathers all legs, settled or on offer, and keeps those between the request's banks, in the direction that its agents give, and with its amount and currency. It gives a final status only if one is left. Another bank's plain transfer, under an id that a message could have, counts only if the request gives more than that.

That left a request with no direction, which got the only leg that the gateway knew, whichever way it went. Each form now has one meaning. With an `InstgAgt` the payment went from there, as in the standard. With only an `InstdAgt` it came from there, as the manual of 4.0.0 says. A leg the other way gives `PDNG`, `other_direction`.

**Not chosen.** `PDNG` for every request with no `DbtrAgt`, which would break the documented request.

**Cost.** A request that gives no direction and finds only the bank's own cancel waits 0.5 s, or 2 s at a gateway that has just begun to listen, for an offer that may still arrive.

**Test.** `StatusRequestsApiTest.theLegOnwardNeverAnswersForALegThatIsStillOnOffer` and `thePayeesCentUnderItsUetrNeverSettlesAPayment`.

`aRequestNeverGetsTheLegThatWentTheOtherWay` shows the second step.
