# After a call-off, the next plan counts as the refused one

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** One bank signed a plan, three refused it, and the signer cancelled. All reported again, and `sign` told each that the new plan was "refused or called off". The same seats in another order, named with `--member`, could be signed.

**Cause.** A refusal names the hash of the order, which holds only the last block, the seats and their keys. A second report keeps the keys that the first offered. So the plan comes out the same unless it adds a block or changes the seats.

**Fix.** A refusal names a ballot's number, and no plan. `plan` takes the next number. See [Choosing a restart](../choosing-a-restart.md).

**Test.** `BallotsTest.signaturesAndRefusalsOfOnePlanLeaveAWayOnAndTheSamePlanCanBeSignedAgain`.

**Cost.** None.
