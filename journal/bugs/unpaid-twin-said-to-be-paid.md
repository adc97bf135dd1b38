# A first twin that no bank paid was rejected as `paid_by_another_bank`

**Found by** a model-run test of the claims to debtors' agents.

**How it showed.** The first of two twins had a moved debtor, and the second was the former bank's. `submit` had that bank cancel the first id, as for any other bank's twin.

**Cause.** That stand-in did not carry its agent, so the former bank did not see that the transaction was its own.

**Fix.** It carries the agent, and the bank that holds that says `debtor_moved`. The later twins wait with it.

**Test.** `MovedDebtorsTest.aFirstTwinWhoseDebtorHasMovedIsNotSaidToBePaidByAnotherBank`.
