# One bank could add 200 GB to every node's disk at once

**Found by** reading the manual's own limits. It was first argued to have no cure, and an independent check found that the argument showed only that an endless history needs endless room.

**Cause.** A bank's share of the log was a bucket that held a whole day. So a disk with less than 200 GB free could be filled as fast as the ledger runs, before any alert on its growth could be heeded.

**Fix.** The bucket holds an eighth of a day, 25 GB by default, and fills at the same rate (`LogShares.burstBytes`). Execution only counts the bytes, so no old block replays differently.
It is no smaller because a bank is protected from a censor only while it has 8.6 GB left.

**Test.** `LogShareTest.aBankCannotAddMostOfADaysShareOfTheLogAtOnce`. The other tests of the share set a day's share eight times as large, and assert the same bytes as before.

**Cost.** A bank that alone sends more than its even rate is held after 25 GB more, and not after 200.

**Left.** After the burst a bank still adds 2.3 MB a second, and every bank may do the same. No default can keep a finite disk from filling at that pace:

| Default | Why not |
|---|---|
| A lower `bank_bytes_per_day` | The ledger must sustain 20,000 transfers a second, which is about 90 GB a day, and bursts of 60,000. Any one bank may be the sender, and its own transfers between its own accounts look like any others |
| Nodes drop old blocks | Receipts, feeds and a gateway's rebuild need them. They may go only once others have promised to keep them, which is `prune`, and the archives' disks or stores then grow in the same way |
| An object store | It is outside the node, and no default can name one |

A node stops before its disk is full, loses nothing, and goes on when it has room. The consortium can lower the bound or suspend the bank.

`LogShareTest.aBankWithinItsShareCannotFillTheMembersDisks` shows it on small disks, and is expected to fail. Nor can a smaller burst cure it: the end-of-day
peak of 60,000 transfers a second may all be one bank's, and for any burst above nothing there is a disk with less room.

**Not tried.** The argument holds for one bank, and not for all at once: thirty may add 6 TB a day, where the ledger needs 90 GB. An independent check proposed one bucket for all,
in which a bank below an even share never waits. That was not built, and nor was throttling when a quorum's disks run low.

Such throttling cannot go by the leader's own disk. The others would take it for censorship and end each of that leader's turns, and the next leader would fill its disk all the same.
Members would have to tell each other their free room, and all go by that of a quorum. A bank could then be held to half of what is left, which stops it sooner and the others later.
