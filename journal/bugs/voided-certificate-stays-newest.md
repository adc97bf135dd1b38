# A gateway kept a voided certificate as its newest

**Found by** a model-run test of restart ceremonies.

**How it showed.** After a ceremony that voided two epochs, the next ceremony's plan took the gateways' files for proof of a fork.

**Cause.** The newest certificate was that of the highest epoch, so none of the new chain ever replaced it.

**Fix.** One with a later ledger time replaces it too.

**Test.** `EarlyFileTest.aCertificateOfAVoidedEpochDoesNotStayTheNewest`.
