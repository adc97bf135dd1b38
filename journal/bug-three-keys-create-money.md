# Three payment keys could create money on a ledger of release 1.0.0

**Found by** reading the changelog against the promises.

**How it showed.** Until its banks switched the rules, any three of thirty could approve an issue, with the keys that their gateways hold.

**Cause.** Version 1 asks for `funding_approvals` banks, which 1.0.0 set to three, and only more than two thirds of the banks could change that.

**Fix.** The members raise the parameter to over a third of the banks by an act of their own, as soon as they run this release. No rule
changes, so old blocks replay alike. The act takes f+1 members' signatures, and [counts in no block of an earlier release](bug-new-act-in-an-old-block.md).

**Test.** `SafeguardTest`.

**Cost.** Funding and the close of the day take that many banks from the upgrade on, and not only from the switch.

**Still open.** Until the switch, those banks approve with payment keys and not treasury keys (`FundingTest`), and version 1 bounds no state.

**Not chosen.** A switch that makes itself would shorten open holds and stop all funding until the banks had made treasury keys. Members that
decline to order an issue would stall its bank's chain, or the ledger if a block was locked before the upgrade.
