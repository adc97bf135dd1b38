# A bank that joins after the upgrade pays a late bank's pacs.008 again

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** B01 paid under 2.0.0 and was suspended. Oak joined after the upgrade, took its customer over, and paid the resend.

**Cause.** Only a bank with a folder from before the upgrade awaits the others' marks.

**Fix.** Whether a bank waits follows from the genesis. This release founds ledgers in format 3, which no earlier one reads, so any other ledger may have been run by one.
There a bank that has recorded no upgrade awaits every other. A bank that joined after the upgrade never marks, so it must be told from one that is late: each bank now opens a mark `joined` for every
non-founder in its roster at its upgrade, before its last mark. Once no founder is awaited, a bank that no founder has named so is cleared, provided that some founder has made its last mark.

**Why that is enough.** A bank that paid under an earlier release was in every roster that was confirmed after the upgrade, so each honest founder that has marked names it. A liar can only add to the wait,
as it can by not marking. It could clear a bank only if the operator has waived every honest founder.

**Test.** `UnnotedBanksTest`, on the recorded ledger of 2.0.0. Without the fix each of its three transactions reached the ledger.

**Cost.** Verifiers of 2.0.0 refuse the genesis of a new ledger. On an older one, a newcomer or a bank that lost its folder is held back by a bank that never marks, until it waives that one or names itself by `bank:NAME`.
It then claims its own name only at its first message. A founder that upgrades after a bank has joined names that one too. One more account at each bank for each bank that had joined.

**Not chosen.** Going by another bank's mark `recorded` fails while no bank has marked, and lets a liar hold back a new ledger. Block headers of 2.0.0 and 3.0.0 differ only where they have acts.
