# A certificate that one ceremony had voided stopped the next

**Found by** a model-run test of the core and the operator's tools, on real processes.

**How it showed.** The first ceremony voided two epochs. In the second, the gateways presented a certificate of those, and `restart plan`
took it for a fork at every bank. No option got past that.

**Cause.** A certificate of an epoch that the ledger has not reached cannot be checked, and was always believed.

**Fix.** It is not believed if it is older than the first block after the last restart. An epoch that is still to come cannot be.

**Test.** `AbandonedBranchTest.aVoidedCertificateOfALaterEpochDoesNotStopTheNextCeremony`, which failed without the fix.
