# A limited token's call overtook its predecessor, or never paid

**Found by** an independent test of tokens' limits. No release had either bug.

| How it showed | Cause | Cure |
|---|---|---|
| In a pause of 0.3 s, an array with one element over its limit was signed before the call that it named as `after`, and was declined for good | A call that could not be checked whole gave up its turn, so that none would follow it, and still sent the rest | It sends nothing, and every element is `unknown` |
| With a sum for a day and `timeout_ms=0`, 30 attempts of 30 were `unknown` | The count ran under the caller's timeout, and kept nothing when that ended | Every check gets at least 2 s |

Letting the count outlive its call would keep the caller's timeout, but its memory would then be charged to nobody. On a ledger so slow that a count takes over 2 s, a caller with a shorter timeout still does not get through.

The 2 s were first given only to a token with a sum. An independent reading of the fix saw that one breach then stopped a whole array for good under `timeout_ms=0`.

**Tests.** Three cases of `TokenLimitsApiTest`. The first two failed without their cures. With the 2 s, the first no longer makes the check run out, so it holds the order only through a breach.
