# On starved cores a bank could take all of the socket threads

**Found by** the drill `greedy-clients`, on cores that other work kept at a load average of 95 to 200.

**How it showed.** Beside another bank's flood of requests, the p99 rose from 90 to 4,474 ms. In a second run the socket threads were runnable for over 90% of the time and ran for about 20%.

**Cause.** A bank may take half of a thread's time, but a step was charged 2 ms at most, so that nobody pays for a pause of the whole thread. Waiting for a core looks like such a pause. A thread that got a fifth of a core never used up the share.

**Fix.** Pauses that fall on one party within 100 ms of each other are charged to it, up to 50 ms each.

**Test.** `ThreadShareTest`. That case of the drill then had 39 ms in calm and 68 ms beside the flood. The load average had fallen to 60, so one run does not show how much of that is the fix.

**Cost.** A busy bank on a starved host is read more slowly, unless its process serves no other.

**The drill still fails.** A whole run after the fix, at a load average of about 40, had no failed payment or health check. Thirteen cases kept within twice the calm p99. `many-elements` had 19.1 and 38.3 ms,
and `waiting-headers` 23.1 and 48.2 ms. Calm spans ranged from 18 to 39 ms, so that run cannot tell the product from the machine. But `large-bodies` and `flood-with-token` were near the limit too, and all four make much
garbage or work, so a real cost of nearly twice is likely. 

**On eight cores of its own** it failed twice more, while the rest of the machine had a load average of 100 to 200 and shared its disk. No payment or health check failed. These are the p99s in ms, calm and beside the client,
of the cases that missed in either run:

| Case | All 15 cases | Seven of them again |
|---|---|---|
| `unread-answers` | 639, 1,294 | |
| `slow-headers` | 19.6, 568 | 32.8, 32.7 |
| `idle-connections` | 15.6, 3,414 | 31.3, 81.9 |
| `flood-without-token` | 15.5, 4,842 | 123, 19.6 |
| `many-elements` | 15.0, 676 | 15.2, 32.5 |
| `missing-receipts` | 18.8, 55.9 | 30.0, 39.0 |
| `too-many-headers` | 17.2, 327 | 69.1, 25.7 |
| `waiting-headers` | 17.6, 19.3 | 20.0, 301 |

Calm spans alone reached 999 ms. The members changed views in both runs, and in the first they logged syncs of up to 80 ms. Most misses did not repeat, so they point at the machine. `many-elements` has now missed in three runs of three, twice by a
hair, so its cost is probably real. `idle-connections` missed twice, and was not traced. The question needs a machine with a quiet disk.

**With its folder in memory,** and [`many-elements` cured](bodies-outrun-their-pace.md), two cases of 15 missed, where the same cases on the shared disk had missed seven. So most misses were the disk's.
`unread-answers` had 26 and 131 ms. It comes first, on cold code, and a bank's eight pages of the feed may take eight cores at once. `large-bodies` had 12 and 32 ms, and makes
much garbage. Both were [traced later](costly-calls-off-their-threads.md).
