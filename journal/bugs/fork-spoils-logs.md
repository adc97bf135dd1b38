# A node stored the blocks and handovers of a rival branch

**Found by** a model-run test of the core on real processes. A milder form was [known](../restart-over-early-certificates.md).

**How it showed.** After a fork every node on the shorter branch held one branch below and the other above, could replay
nothing, and so could sign no plan. If the other branch had swapped a seat, all signed, and `finish` then failed with "a
handover contradicts the known end of its epoch".

**Cause.** On a divergence the pipeline appended the disputed run whether or not it joined the log. Any validly signed
handover was stored, and nothing could replace it.

**Fix.**
- A run is compared with every executed block first. One of another branch raises the alarm and is not stored. That alarm
  ends with a restart. A run with the same blocks and a wrong result is still stored, so that anyone can replay it.
- A handover at a height that the node's own blocks have passed is refused, and given to the witness as a fork.
- A restart overrules a certified handover. That is needed even without a fork, when a node has heard of a swap whose
  blocks are lost. A rehearsal ignores the handovers that it may overrule.

**Test.** `AbandonedBranchTest`: `aNodeThatMeetsALongerBranchStoresNoneOfIt`, `aHandoverThatTheNodesOwnBlocksHavePassedIsAFork`,
`aRestartOverrulesAHandoverWhoseBlocksAreLost` and `aRestartByBanksThatTheNodeDoesNotKnowOverrulesNothing`.

**Cost.** None measured. A log that an earlier release has spoiled still needs `--abandon-branch`.

**Wrong guess.** The first design let any valid restart overrule. But a restart's banks are proved by the committee that it
replaces, so the leaked keys of a long retired committee could have invented banks and undone all since. More than a third
of the banks in the node's own roster must therefore have signed. Offline verifiers never overrule.
