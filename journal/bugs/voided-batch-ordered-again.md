# A voided batch could be ordered again, after its payee had accepted a rival

**Found by** reading that a ceremony closes no bank's chain, and then shown in the simulator.

**How it showed.** A batch of a voided block applied on the restarted ledger while its bank's gateway was down. By itself that breaks nothing: it pays once, and a gateway calls an id unused only
after its own opening has ended the old chain.

But an accepted payment is safe from rivals only by its deadline, which is in ledger time. The restart's block has the time of the last block that was kept, and no rule bounds a block's time from
below. With ledger time held 50 s behind, the payee reserved a payment while deadlines of the voided blocks were still ahead. A lying leader could then have had both ordered. The two steps were shown apart.

**Cause.** A payee assumed that ledger time had passed every deadline that it had accepted and no longer knew of.

**Cure.** On a ledger that has been restarted, no acceptance leaves until ledger time has passed the payee's own clock at its start. Normally the two agree, and nobody waits longer.
The first cure was in the writer's lease, which version 4 of the rules does not use, so a payment by message never met it.

**What is left.** A deadline that outlasts the ceremony [is not covered](voided-reservation.md). The cure also rests on the payee's clock, as no other rule of safety does. One that is slow by more than the ceremony took leaves the gap, and a fast one delays acceptances after each start.
A new version of the rules can do without it. The restart's block must close every chain, and an opening must name the number of restarts. Closing alone would not do, since a voided opening follows the last one that was kept.

**Test.** `VoidedBatchesTest.aPayeeAcceptsNothingUntilLedgerTimeHasPassedEveryVoidedAcceptance` failed before. The other cases there show what already held.
