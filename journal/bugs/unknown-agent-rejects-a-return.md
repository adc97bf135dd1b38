# An unknown agent rejected a return for good

**Found by** an independent test of the clients.

**How it showed.** A return that was addressed to a clearing system was `RJCT AGNT`.

**Cause.** An agent of no known bank counted as another bank.

**Fix.** It is `PDNG`, `unknown_bank`.

**Test.** `ReturnCopiesApiTest.aPartyThatIsUnknownOrDisagreesLeavesTheReturnToBeCorrected`.
