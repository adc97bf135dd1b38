# A gateway that heard the members late never opened

**Found by** a model's reading of the timers between a quorum's return and a bank's first payment, after one bank of `short-chaos` had taken 11.2 s. That run's logs are gone, so we cannot show that this was its cause.

**How it showed.** In the simulator, a restarted gateway that got every message 600 ms late stayed `opening` for good, on a running ledger. A cold process on a crowded host can be that late for seconds.

**Cause.** Before it opens or takes over, a gateway probes for a writer, at least twice a second, and needs a quorum's receipts for one probe. It counted receipts only for its newest probe, and had always sent another by the time they came.

**Fix.** Receipts count for any of the last eight probes that no writer has answered, and a quorum that knows of no writer suffices. A writer that the members still know is judged by the newest probes as before:
its patience is a multiple of the receipts' time, so one late probe would have lengthened it.

**Test.** `BlackoutTest.aGatewayOpensThoughItHearsEveryMemberLate`, which failed at 600 and 900 ms.

**Cost.** The word that there is no writer may be 4 s old. If the writer has come back since, that costs one needless opening.
