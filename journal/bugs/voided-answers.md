# Gateways answered `applied` for transfers that a restart ceremony had voided

**Found by** a model-run test of the operator's tools.

**How it showed.** After a ceremony with `--void-lost-blocks`, a resend or a lookup got the void outcome, up to 600 heights above its own `as_of`,
and the bank could not pay. Both lasted until the new branch had grown past the void height.

**Cause.** Nothing in a gateway reacted to a restart. It compared its index with the ledger only at heights above the index, and its highest certified height never fell.

**Fix.** On hearing of a restart a gateway lowers its height and its floor, forgets its certificates and proven batches, ends its life as the writer, and drops its line
to the other gateway. An index that this process has seen reach above the line is cleared at once. Any other is *doubted*, and answers nothing until a certificate from the
line on vouches for it. An index from disk does not say whether it is from before the restart, so one that reaches above a quorum's poll is cleared too.
Letters name the restart that their sender knows, so a gateway that has not heard of it cannot answer through its twin.

**Test.** `VoidedAnswersTest`.

**Cost.** A rebuild of the index where it held something void. On a ledger that was ever restarted, a gateway that starts and reaches no node cannot answer from its index.

**Wrong at first.** A gateway that heard of the restart after sending its opening began a new life, took that opening for a rival's, and stayed a spare. `EarlyCertificateRestartTest` caught it.

**Not chosen.** Clearing every index at every restart is simpler, but a ceremony may follow the loss of old blocks, and then no index can be rebuilt.

## A gateway or node that had followed a handover of the abandoned branch

It asked only for later handovers, so it never heard of the restart, and went on repeating voided outcomes.

**Fix.** A gateway that has followed a swap asks with `AnyRestart` whether a restart has overruled it: every 10 s, and twice a second while it sees no certificates. Nodes answer only if
one has. The gateway holds the restart to its own proven roster, goes to its end in one step, voids the early certificates of the overruled committees, and starts a new witness from its stored evidence.
A node asks for earlier handovers when a peer offers a block that is lower than its own and yet later. Before, it waited until the ledger had passed its height.

**Test.** `VoidedAnswersTest.aRunningGatewayThatFollowedAHandoverOfTheAbandonedBranchForgetsItToo`, and two in `AbandonedBranchTest`. On real processes, with six banks, a gateway that had paid at
height 136 after a swap followed a restart at height 24, and paid the same id at height 53.

**Cost.** One small message to each member every 10 s, once the ledger has had a swap.

**Left.** A gateway that has never proven a roster lets nothing overrule the handovers of its `roster.json`, and needs a fresh one.
