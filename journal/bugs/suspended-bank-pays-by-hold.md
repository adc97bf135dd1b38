# A suspended bank paid through its open holds

**Found by** a model-run test of disks and the ledger's rules, on real processes.

**How it showed.** B05 placed a hold of 90,000.00 for B02 and was suspended. B02's `post_hold` was applied.

**Cause.** A suspension stopped the bank's own batches. A `post_hold` is the one operation that debits another bank than its sender, and
`Holds.decide` was not given the roster.

**Fix.** From version 4 of the rules it is declined with `payer_bank_suspended`. The hold stays, so it can be voided, expire, or be posted
after a reinstatement. A redemption names only its sender's account, so nothing else reaches that money.

**Cost.** A new outcome, which verifiers of 4.0.0 cannot read. It needs the switch.

**Tests.** `FourthVersionTest.aSuspendedBanksHoldIsNotPostedUntilItIsReinstated` got `APPLIED` without the fix. `ExecutionTest` compares it with the plain model.
