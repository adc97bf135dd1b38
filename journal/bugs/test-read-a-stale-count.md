# A test compared a count that was a moment old

**Found by** a run of CI, after the test had passed in all earlier ones.

**How it showed.** `GatewayApiTest.aSpareRehearsesWithoutPayingOrTakingOver` saw the bank's chain grow from 8 batches to 9 during a rehearsal.

**Cause.** A gateway measures its status every 50 ms. On a quick machine the test read it before the previous test's last payment was counted. A probe that paid and then read the count twice saw it move.

**Fix.** The test pays before and after the rehearsal, and the two receipts must be of consecutive batches. The product is unchanged.
