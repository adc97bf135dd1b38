# A voided receipt verified if its holder gave no word

**Found by** a model-run test of the ceremony, on real processes.

**How it showed.** With no liar, a leader proposed and crashed. The others certified a rival block and lost their disks, their gateways' too. The payer stated no `--highest-seen`.
With `--void-lost-blocks` the plan kept the leader's blocks and disputed nothing. Both verifiers accepted the lost block's receipt beside `restarts.json`, while its id was a proven 404.

**Cause.** A plan [disputed its uncertified blocks](receipt-of-abandoned-branch.md) only if a report showed a loss. Silence counted as no loss.

**Fix.** Only a certificate shows that a height has no rival. A plan disputes every block above the highest valid certificate of the kept branch that the planner or a report shows, and `sign` refuses a plan that does not.
The order's format and the verifiers are unchanged, so a restart that is already signed verifies as before.

**Not chosen.** Disputing only if some bank is unheard. A bank may state its books, cancel its report, get a certificate and then stay away, and the order is fixed before anyone knows who signs.

**Failed attempt.** Disputing all above the planner's own certificate. A planner that is one block behind would then void true receipts in a ceremony that loses nothing.

**Tests.** `KnownVoidsTest.aVerifierThatHasTheRestartRefusesTheReceiptOfALostRivalOfItsUncertifiedBlocks`, which also fetches and verifies the true receipt of that height, and `DisputeTest.uncertifiedBlocksAreDisputedThoughNoReportShowsALoss`.

**Cost.** Any ceremony that keeps an uncertified block has an order that releases 1.0.0 and 2.0.0 cannot read. A true receipt of such a block must be fetched again.
