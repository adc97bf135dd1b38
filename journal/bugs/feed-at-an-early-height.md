# With no quorum, the feed could not be read at an early answer's height

**Found by** the project's own tests. It was a known issue of 4.0.0.

**How it showed.** A transfer was answered from an early certificate, and the quorum was lost before its COMMITs. The feed with `own_floor` then got 503 until the quorum was back. Under load most outages begin so.

**Cause.** A page came only from the block log, which takes a block once it has a COMMIT certificate.

**Fix.** Under version 4 of the rules, the gateway also asks the members for `EarlyFeed`: the sections of their executed blocks that lack one, with the bank's state at exactly that height. It checks them against its early certificate. A reader that is further back first gets ordinary pages that stop short. `LateReads` decides when to ask, for balances too.

**What is left.**

- A receipt is a file that rests on a COMMIT certificate, and without a quorum nobody can make that. A receipt on an early certificate would be a new kind of proof, which released verifiers refuse. It was not built. The lookup gives the outcome meanwhile.
- A large block's result has no root over the accounts. If no block from that height on has one, there is no balance proof of the released form. A reviewer showed that an older balance and the early feed would prove the same. That new kind of proof was not built either.

**Test.** `EarlyHeightsTest.theCallerOfAnEarlyAnswerCanReadTheFeed…`, which was expected to fail, and the case after it. `norDoesItsReceiptNeedAQuorum` is expected to fail.
