# A bad sector among the handovers made `restart sign` fail or hang

**Found by** a model-run test of the operator's tools. The hang came with [the wait for unreadable handovers](passing-read-errors-lose-blocks.md), and was never released.

**How it showed.** With a damaged handover, the command deleted the node's sound snapshot, and said that no report held some old block. With an unreadable one, it waited for the state until its limit of ten minutes. `plan` and `finish` load the state in the same way.

**Cause.** A node gets lost handovers from its peers, and the commands run its parts with no network.

**Fix.** They first restore the handovers from the certificates in the node's block log, and from the plan (`LostHandovers`). These are stored only if they lead to the node's own newest certificate. A command never drops a snapshot for lack of them.

If the planner's log no longer has those blocks, `plan` says so at once. Another bank plans, or the node is started beside any other.

**Tests.** `DamagedHandoversTest`. All six cases failed before.
