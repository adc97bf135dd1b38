# A posted hold could not be returned if an offer had had its id

**Found by** a model-run reading of the gateway.

**How it showed.** A payer offered a payment, and then used its id for a hold. The payee posted that, and its return got a final `RJCT NOOR`.

**Cause.** The index keeps one outcome for each payer and id. The offer's `id_reused` had that place, so the credit was left out.

**Fix.** That outcome does not keep a posted hold out.

**Test.** `ReturnsApiTest.soIsOneThatHasTakenTheIdOfAnOffer`.
