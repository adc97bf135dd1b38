# A ceremony could void a silent participant's certificate unasked

**Found by** a model-run reading of the project's own limits. A model-run test of the operator's tools then showed it on real processes:
a participant's report came late, its payment of 5,000.00 was voided, and its own `restart finish` said nothing.

**Cause.** A choice: participants were not awaited, since a restart cannot wait for thousands of banks.

**Fix.** Every bank must give its word, or the plan takes `--void-lost-blocks`. The ceremony still waits for nobody, but the governors decide that.

A model-run test of that fix showed that a report which a participant had cancelled, and left in the shared folder, still vouched for it.
So the word of a bank with no vote must be no older than the last voter's report, by the banks' clocks.
`RestartSignaturesTest.aSuspendedGovernorVouchesForItsBooksAndHasNoVote` failed without that.

**Cost.** A ledger with many participants will nearly always need the option.

**Tests.** `VoidsTest.aPlanThatLosesAParticipantsCertificateWithAllItsDisksNamesItWhetherOrNotItReports`, which asserted the opposite
before, `ConsortiumTest`, and every simulated ceremony.
