# An accepted `idle_interval` made a healthy ledger refuse payments

**Found by** a model-run test of the core on real processes.

**How it showed.** With `idle_interval` at 3 s and no fault, most payments got `no_quorum`.

**Cause.** Gateways, `status` and the watch on members take 1 to 2 s without a block for an outage, and do not know the nodes' settings.

**Fix.** A node refuses, by name, an `idle_interval` over 1 s. So it does for `heartbeat_interval` and `resend_interval`, on which the
same watchers depend.

**Test.** `TimingTest`. Its case that stretches all values together now does so five times, since ten is refused.

**Cost.** `silence` can be 500 ms at most.
