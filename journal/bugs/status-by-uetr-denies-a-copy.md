# A pacs.028 with a UETR denied a copy that had paid without it

**Found by** a model-run test of the fixes for copies.

**How it showed.** The original was rejected, and its copy with no UETR paid. A request with both names got a bare `RJCT`, and a return `RJCT NOOR`.

**Cause.** What the `TxId` found was dropped unless the UETR had paid.

**Fix.** The rejection is then `PDNG`, `possible_duplicate`. A UETR that finds nothing beside such a payment is `conflicting_identifiers`.

**Not chosen.** Returning that payment. Its UETR is not the one that is quoted.

**Test.** `StatusRequestsApiTest.aRejectionUnderAUetrDoesNotDenyACopyThatWasPaidWithout`.
