# The upgrade stopped a ledger that had run on past an unfinished plan

**Found by** reading, in a model-run test of the fixes to the ceremony, and then shown with 2.0.0's own programs.

**How it showed.** Two of four banks signed a plan under 2.0.0. Volumes came back, and the ledger ran on with the signers' nodes. After the upgrade both nodes abstained, so nothing was certified, and the other two banks were too few to refuse.

**Cause.** The upgrade held an old signature to a new rule that its nodes had long since broken. That saved nothing that they had certified meanwhile.

**Fix.** It has two parts.

- A node abstains for an old signature only if its own blocks do not show that it has gone on: a certificate of a later epoch, or one above its bank's report and later than it. A node that abstains fetches nothing, so only the earlier release can have brought it there. The upgrade thus takes no node out of a ledger that it was in, and a ceremony that was still under way binds as before.
- A signer can refuse once it has replaced its governance key on that ledger, and its node knows of no restart. Nodes and gateways follow only a restart that is backed by the keys in force, so enough such refusals mean that none of those who follow the ledger will. `cancel` starts a signer's gateways only with `--signed` and the refusals.

**What is left.** Until the keys are replaced, liars can finish the old plan, as they could under 2.0.0. Afterwards its signatures still pass with one who knows only the older roster, as for [any replaced key](replaced-key-signs-restart.md).

**Test.** `OutrunPlanTest.anUpgradeStopsNoLedgerThoughTooManySignedUnderAnEarlierReleaseToBeRefused`. `BallotsTest.aSignatureOfAnEarlierReleaseKeepsTheNodesOutAndAllowsNoOtherPlan` has the other side.

**Cost.** While such a ceremony is pending, a node opens its block log twice at a start. `refuse` and `cancel` may restart one node of a signer.
