# A third bank's cent had a payment rejected

**Found by** a model-run test of messages between banks.

**How it showed.** A bank that knew a UETR paid the payee a sealed 0.01 under it, and the real offer of 900.00 got `AM05`. An unanswered offer of a cent also kept it from the inbox until its deadline.

**Cause.** Any sealed credit or open offer under a UETR counted as that payment, since charges can make two routes' amounts differ.

**Fix.** It counts only with at least half of the amount, and an offer only until it is rejected.

**Not chosen.** Equal amounts, which would credit a payment twice if one route took a charge.

**Cost.** If the payee accepts both, a UETR is credited again with over twice its amount.

**Test.** `ConsentApiTest.onlyMostOfAPaymentsAmountUnderItsUetrStopsIt`.
