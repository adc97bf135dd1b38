# Cancelled twins are paid once their debtor has moved

**Found by** a model-run test of the fixes to the commands.

**How it showed.** Every id of a message was cancelled, and it got `RJCT`. After a move, `submit` of the same file paid the first twin at the new bank.

**Cause.** `Instruction.isHeldBy` took a first twin's cancel with no reason for the marker of a bank that pays a later twin. A bank's own cancel has no reason either, nor has a rejection by 2.0.0.

**Fix.** Only the former bank answers for the transaction, so its cancel stands. [The moved debtor](../moved-debtor.md) has the rule and its cost.

**Test.** `MovedDebtorsTest.cancelledTwinsStayCancelled`.
