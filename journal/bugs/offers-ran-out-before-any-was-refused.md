# In an overload, offers ran out before any was refused

**Found by** the test of [an earlier fix](messages-fall-behind.md).

**How it showed.** A payee that answers 20 offers a second was sent 300. Many ended in `AB05`, which uses up their ids.

**Cause.** Only offers that had run out showed the overload.

**Fix.** An offer waits at its payer until the payee's backlog is below a window. That starts at 16, and each verdict sets it anew from the pace that it shows. An offer that has not left by half of its time is refused.

| A plain window would | So |
|---|---|
| Refuse most of a bulk to a quick payee | The rest waits, and the window grows fourfold with each round |
| Fill with offers that the payee puts aside | A verdict also counts a few earlier offers as reached |
| Let the gateway's quick verdicts on pacs.009 hide a slow system | Each has its own |
| Starve a payee that polls once a second | The payee is given work for four of its longest pauses |
| Refuse a bulk to a payee that thinks for 5 s about all of it at once | One that is silent for a second, or answers far out of order, is not paced |

The last row leaves a case. For its first seconds, a payee that answers one offer in 5 s says exactly what that other one says, and by then a held offer is too late for both.

**What failed.** At first, one quick verdict kept a payee paced. A model-run test found that one which then thought for 5 s lost most of its payments: the window took its delay for a queue, and shrank for good.

**Measured.** The earlier entry's driver, in one run on shared cores, got 107,240 paid and none rejected.

**Cost.** A bulk of 256 takes three rounds of verdicts in place of one. A bulk to a silent payee leaves a second late. A payee whose verdicts take just under a second gets only some hundreds of a bulk within 7 s.

**Test.** `SwampedPayeeTest`.
