# A gateway that could not pay called itself healthy

**Found by** a model-run test of the gateways, with frozen file systems.

**How it showed.** `/health` stayed 200 while the loop hung, while a writer with a hung index refused every payment at both gateways, while a spare that was rebuilding had no writer,
and at a spare that saw certificates through a standby but reached too few members to take over.

**Cause.** Health listed known troubles and did not ask whether a payment could be made. The status was served at any age, the index's progress was not watched, and a spare was always well.

**Fix.** A status over 2 s old is `stalled`. A writer with no room whose index has taken nothing for 3 s is `chain_stuck`, and stops answering its spare, which takes over as from a frozen one.
It does not take the bank back while its index hangs. A spare is green only if it hears a writer or could take over, for which a quorum must pass its probes on. Without either it turns writes away.

**Test.** `GatewayDiskTest`, `UnknownFateTest`.

**Cost.** None measured.

**Not chosen.** Replying "stalled" to the spare. That counts only while a caller waits there, and the refusals came at once.

## A spare of a bank that is stuck

A later model-run test used up a bank's share of the log. The writer was `chain_stuck`, and its spare stayed green because it heard a writer. It is now red once the writer has replied "stalled" for 4 s
while the ledger goes on. That alone would leave a load balancer with two red gateways when only the writer is at fault, so the spare then takes over without a caller. `BankCannotPayTest` has both cases.
