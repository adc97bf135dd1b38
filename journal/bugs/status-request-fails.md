# A pacs.028 failed with 500

**Found by** a model-run check of clients' recorded calls, and by a model-run test of the gateways.

**How it showed.** It failed if the payment was still under way when the call's time ended, and always for an id behind the horizon, even if another bank had paid that.

**Cause.** Payments and returns turn an id with no known outcome into `PDNG`, and requests did not.

**Fix.** The entry is `PDNG` with the reason, and the others of the request are answered. A forgotten id of the bank's own does not hide another bank's credit under it.

**Test.** `IdHorizonTest.aStatusRequestSaysThatAnIdIsForgottenAndStillFindsAnothersCreditUnderIt`.
