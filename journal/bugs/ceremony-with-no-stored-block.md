# A ledger could not be restarted in its first moments

**Found by** seed 61002584 of the plot `participants`, on 17b957e1.

**How it showed.** Power failed everywhere under 0.2 s after the first block, and two of four disks were lost. Every node refused to plan.

**Cause.** A plan proves its roster by a stored certificate, and block logs are synced only every 200 ms.

**Fix.** The first block is synced at once. That leaves the time of one sync. To close it, a plan would have to prove its roster by the genesis, which is a new form.

**Test.** `CeremonyTest.aLedgerCanBeRestartedJustAfterItsFirstPayment`.
