# The ledger admitted two banks with one BIC

**Found by** a model's review of the commands, by reading.

**How it showed.** Only `propose`, `approve` and `enact` refused another bank's BIC, each by the roster that it knew. Two
proposals that were each sound when the banks approved them both took effect. That BIC then named neither bank, so the first
one's pacs.008 stopped. A branch of a BIC, or a name in another case, got through in the same way.

**Cause.** The rule was not in execution, where a change would have made old blocks replay differently.

**Fix.** Execution applies the commands' rule in blocks whose header has version 3, which no earlier release made.

**Test.** `BanksOwnNamesTest`, which also shows that a header of version 2 replays as before.

**Cost.** None. Two banks that already share a BIC keep it, until one is readmitted with another.

**A way round it.** A lying leader could still order both in a header of version 2. Members now give such a header no NOTARIZE, but that alone is no cure: f liars can have
a view inherit the block, and a view must be able to open on a block of 2.0.0 that was under way at the upgrade. So execution closes it, in two ways:

- This release marks each admission and readmission that it proposes, with a byte that the approvals cover and no earlier release can read. An old header refuses a marked
  proposal, as those releases did, and `approve` refuses one without the mark.
- Once a block has checked a bank's names, no block of an earlier release can follow. The state notes that, and from then on every header gets the check.

So the check is skipped only for a proposal that the banks approved with an earlier release, in that release's header, before any admission under this one. That is
exactly a block that 2.0.0 could have certified, which must replay as it ran.

`TwoReleasesTest.anOldHeaderAdmitsNoBankThatThisReleaseProposed`, `noHeaderAdmitsASecondBankWithOneBic` and `SigningGuardTest.rule2ItNotarizesActsOnlyInAHeaderOfThisRelease` each fail without their part.
An admission that is still gathering approvals at the upgrade must be proposed again. A block of 2.0.0 with acts that is under way then may cost a view change.

**Not chosen.** Refusing to inherit such a block unless f+1 tips support it. A block of 2.0.0 with 2f honest votes gives only openings with support f to an opener that tries the lowest tips, so the ledger could stop for good.
