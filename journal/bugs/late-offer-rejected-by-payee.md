# A late offer was said to be rejected by its payee

**Found by** the checks of 4.0.0.

**How it showed.** The payer heard `RJCT TM01`, `rejected_by_payee`, with a signature, for an offer that the payee's system never saw.

**Cause.** The payee's gateway signed that for an offer that reached it after the deadline.

**Fix.** It says nothing, and the payer ends the offer at that deadline with `AB05`.

**Test.** `FinalStatusesTest.anOfferThatArrivesLateIsNotSaidToBeRejectedByItsPayee`.
