# A ledger could not be restarted in its first moments

**Found by** seed 61002584 of the plot `participants`, on 17b957e1.

**How it showed.** Power failed everywhere under 0.2 s after the first block, and two of four disks were lost. Every node refused to plan.

**Cause.** A plan proves its roster by a stored certificate, and block logs are synced only every 200 ms.

**Fix.** The first block is synced at once. That left the time of one sync. Since 5.0.0 a plan proves its roster by the genesis if no report holds a block, and both verifiers check that. A ledger that has lost every block can be restarted in the same way, with `--void-lost-blocks`.

**Cost.** Earlier verifiers refuse the receipts of a ledger with such a restart.

**Test.** `CeremonyTest.aLedgerCanBeRestartedJustAfterItsFirstPayment` and the case after it, which failed before, `LostRostersTest.withNoBlockLeft…`, and the vectors in `4/`.
