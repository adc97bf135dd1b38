# The ledger admitted two banks with one BIC

**Found by** a model's review of the commands, by reading.

**How it showed.** Only `propose`, `approve` and `enact` refused another bank's BIC, each by the roster that it knew. Two
proposals that were each sound when the banks approved them both took effect. That BIC then named neither bank, so the first
one's pacs.008 stopped. A branch of a BIC, or a name in another case, got through in the same way.

**Cause.** The rule was not in execution, where a change would have made old blocks replay differently.

**Fix.** Execution applies the commands' rule in blocks whose header has version 3, which no earlier release made.

**Test.** `BanksOwnNamesTest`, which also shows that a header of version 2 replays as before.

**Cost.** None. Two banks that already share a BIC keep it, until one is readmitted with another.

**Limit.** Members still vote for a header of version 2 with acts. So a lying leader that holds two such proposals, each approved by
over two thirds of the banks, can have both enacted. Refusing such a header is not safe: a view must be able to open on a block of
2.0.0 that was under way at the upgrade.
