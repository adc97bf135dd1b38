# After a call-off, the next plan counts as the refused one

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** One bank signed a plan, three refused it, and the signer cancelled. All reported again, and `sign` told each that the new plan was "refused or called off". The same seats in another order, named with `--member`, could be signed.

**Cause.** A refusal names the hash of the order, which holds only the last block, the seats and their keys. A second report keeps the keys that the first offered. So the plan comes out the same unless it adds a block or changes the seats.

**Fix.** None: it is open. Banks could offer fresh keys after a call-off, or `plan` could notice a refused order and vary it.

**Test.** `KnownCeremonyGapsTest.aPlanThatWasRefusedForLackOfAReportCanBeSignedWithIt`, marked `@KnownBug`. It uses the first reports again, so a fix that offers fresh keys must have it report anew.
