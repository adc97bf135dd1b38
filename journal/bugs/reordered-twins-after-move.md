# After a debtor moves, `submit` pays what the old bank calls a duplicate

**Found by** a model-run test of the fixes to the commands.

**How it showed.** Paid twins were swapped, and a name in another transaction was corrected. That file got three conflicts, but after a move all three were paid again.

**Cause.** `Instruction.isHeldBy` took a conflict at the old bank to mean that it does not have the transaction.

**Fix.** Only the former bank answers for the transaction, so its conflict stands. [The moved debtor](../moved-debtor.md) has the rule and its cost.

**Test.** `MovedDebtorsTest.whatTheFormerBankCallsADuplicateStaysOne`.
