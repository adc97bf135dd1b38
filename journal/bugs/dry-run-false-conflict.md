# `submit --dry-run` called a pacs.008 a conflict that the run paid

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** It followed one with the same UETR and an unknown account.

**Cause.** The dry run takes every flaw that can be rejected for one that uses the id up. Only a permanent one does. Nor did it know that later twins leave their ids while the first does.

**Fix.** It asks the gateway's own rule, `Rejecting.PERMANENT.submits`, about the row and its first twin.

**Test.** `HeldIdsTest.aDryRunLeavesTheIdOfAMessageThatAnotherDirectoryWouldLetThrough` and `norDoesADryRunTakeTheIdsOfItsTwins`, on real processes. Both failed before.
