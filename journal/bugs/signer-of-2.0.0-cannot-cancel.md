# A bank that had signed a restart under 2.0.0 could never cancel

**Found by.** A model-run test of the ballots of the restart ceremony.

**How it showed.** One of four banks signed under 2.0.0, and the ledger then ran on. After the upgrade its node abstained, and `cancel` failed for good, even with all other banks' refusals.

**Cause.** The old signature is no vote in a ballot, so `cancel` never looked at it, and then waited for the abstaining node to see progress.

**Fix.** `cancel --signed PLAN` takes that signature for one of ballot 1, and frees the bank with the usual refusals. A bank that has approved any restart of the ceremony cannot refuse.

If so many signed that too few can refuse, [they replace their keys first](upgrade-stops-signers-ledger.md).

**Test.** `BallotsTest.aSignatureOfAnEarlierReleaseCanBeCalledOff`.

**Cost.** None.
