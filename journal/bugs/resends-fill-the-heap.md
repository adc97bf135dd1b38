# Resends of a pending bulk ended the gateway process

**Found by** a model-run test of messages between banks.

**How it showed.** B01 sent a bulk of 5,000 offers again on each `PDNG`. After about 170 calls the process ran out of memory, and its other banks could not pay.

**Cause.** Each resend was chained to the open offers until their deadline, with all that it had parsed. The server stopped counting it once it was answered.

**Fix.** A resend that joins an offer ends with its call. Every request that may outlive its call is charged to an `Allowance` until it has ended, returns too. With no room it makes no offer and gets `too_many_offers`, but still hears of what is open or settled.

**Not chosen.** Refusing such a request outright. A paid transaction in it would lose its `ACSC`.

**Test.** `HostileFollowUpsApiTest.resendsOfAnOpenBulkAreNotKept`, which kept 312 MB without the fix.
