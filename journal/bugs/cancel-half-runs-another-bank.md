# A cancel at one bank cut an `account` command short at the others

**Found by** a model-run test of the second round of fixes to the ceremony and the clients.

**How it showed.** After `cancel B02 ID`, `account freeze` of three accounts of B01 and one of B02 froze only B01's first.

**Cause.** The command stopped at every bank once one bank's first operation had failed.

**Fix.** It leaves out only that bank's accounts.

**Test.** `HeldIdsTest.aCancelAtOneBankStopsAnAccountCommandThereAlone`.
