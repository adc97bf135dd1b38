# A message with thousands of new agents timed out

**Found by** a model-run test of the claims to debtors' agents.

**How it showed.** With 30 banks, 1,000 new agents in one message were paid at the third try, and `submit` of 3,000 paid none.

**Cause.** Each claim made its own reads and submissions, 64 claims at a time.

**Fix.** 256 claims share each read and each submission.

**Test.** `OneBankPerMessageTest.aMessageOfManyNewAgentsIsPaidWhereTheyAreNotTaken` checks the answers, and not the time.
