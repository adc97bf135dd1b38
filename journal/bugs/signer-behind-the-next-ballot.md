# A bank that had accepted one ballot could not sign a later one with more blocks

**Found by.** A model-run test of the ballots of the restart ceremony.

**How it showed.** Two banks accepted a plan that ended at height 34. A late bank brought blocks up to 57 and planned again. The two were told to let their nodes catch up, which never happened.

**Cause.** A node that abstains fetches nothing, and `sign` insisted on a replay.

**Fix.** Such a bank signs on the word of f + 1 others, as one with no ledger does. If too few have signed, the refusal names the call-off, which frees its nodes. `finish` leaves a node that is behind to fetch the restart.

**Test.** `BallotsTest.aSignerThatIsBehindALaterPlanSignsItOnOthersWord`.

**Cost.** None.
