# An `own_floor` read asked for more than its caller had seen

**Found by** a model-run test of the core, on real processes.

**How it showed.** A standby lost the members a second before they went down. Balances, the feed and `/v1/ledger` with `own_floor` and a height that the standby had got 503 for the whole outage.

**Cause.** The gateway raised each question to its newest certificate, which no caller had been given and no remaining node had.

**Fix.** `Floor` notes the highest height that the gateway may have given. Without a quorum those reads ask only for that or the caller's, and a page's `as_of` is no higher than it must be. Only the caller's height is promised: a later test saw such reads fall below an earlier lookup's `as_of` at the same gateway.
Questions about ids keep the newest certificate, since ISO 20022 decisions rest on them.

**Test.** `OwnFloorTest.aStandbyThatLacksTheGatewaysLastCertificateStillServesThem` failed before.

**Left.** A lookup answers as of the newest certificate, so after one the others need a node that has it.

## A node that starts in the outage

The same test found that such a node answers no read until it hears f+1 members. Dropping that condition is one line, and was not done: the node cannot tell whether its disk is old, or of a branch that a ceremony
has abandoned, and one on an old disk must catch up before it answers, as `RelayTest` requires. `OwnFloorTest.aStandbyThatStartsInTheOutageServesThem` is the known failure.
