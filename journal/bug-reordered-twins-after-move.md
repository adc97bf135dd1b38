# After a debtor moves, `submit` pays what the old bank calls a duplicate

**Found by** a model-run test of the fixes to the commands. It is open.

**How it showed.** Paid twins were swapped, and a name in another transaction was corrected. That file got three conflicts, but after a move all three were paid again.

**Cause.** `Instruction.isHeldBy` takes a conflict at the old bank to mean that it does not have the transaction.

**Test.** `KnownMovedDebtorsTest.twinsThatTheOldBankPaidAreHeldThereInAnyOrder`, which is expected to fail. It covers the twins, and not the corrected name.
