# `submit` reports a rejection on the word of another bank's cancel

**Found by** a model-run test of the fixes to the commands. It is open.

**How it showed.** The payee's bank cancelled a UETR among its own ids. `submit` reported `RJCT`, and the same document then got `ACSC` at the debtor's bank.

**Cause.** `EarlierBanks` leaves a transaction to any bank that has cancelled its id, so the id is never used up at the paying bank.

**Test.** None yet. `Instruction.isHeldBy` alone cannot show it, since the same answer from a bank that the debtor has left must count. It takes `submit` and two banks.
