# A ceremony could void a silent participant's certificate unasked

**Found by** a model-run reading of the project's own limits. A model-run test of the operator's tools then showed it on real processes:
a participant's report came late, its payment of 5,000.00 was voided, and its own `restart finish` said nothing.

**Cause.** A choice: participants were not awaited, since a restart cannot wait for thousands of banks.

**Fix.** Every bank must give its word, or the plan takes `--void-lost-blocks`. The ceremony still waits for nobody, but the governors decide that.

**Cost.** A ledger with many participants will nearly always need the option.

**Tests.** `VoidsTest.aPlanThatLosesAParticipantsCertificateWithAllItsDisksNamesItWhetherOrNotItReports`, which asserted the opposite
before, `ConsortiumTest`, and every simulated ceremony.
