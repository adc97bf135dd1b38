# Parting the limits from the bugs

**The problem.** The README of 3.0.0 had 35 known issues, and they took three quarters of it. Eleven rows were things that no design
can cure. Their tests were expected to fail, so they could never go green, and they checked nothing of what the system does do there.
`@KnownBug` also took its words from any failure in the test. Five tests accepted any `waited 10000 ms`, their set-up's too.

**Options.**

| For the excuse | Why or why not |
|---|---|
| Match the line of the failure in the stack | Breaks with every edit, and with shared stories |
| `assertThrows` around the last assertion, and no annotation | Loses the tag that selects these tests, and the advice to remove the README's row |
| A call, `ExpectedFailure.promise`, that records its failure for the annotation | Chosen. Everything outside it must pass, and in an ordinary test it is an ordinary assertion |

The limits went to `docs/limits.md`. Each test now runs the same story to its end: the missing member returns, the bank reaches an honest node,
or the plan names the bank that it cannot vouch for.

**What that uncovered.** The test of a wiped gateway excused any wait over 10 s. Asked to finish at all, the gateway indexed no batch in
120 simulated seconds, since each page of its chain took the slow nodes longer than the 5 s that it allows one. So a true limit had hidden a bug.

**A wrong guess.** We expected the converted tests to be a formality.

## One list again

4.0.0 kept three bugs in the README and the rest on a page of the manual, and several rows had no test. All are now in the README, and
`KnownIssuesTest` fails unless it names exactly the classes with a `@KnownBug`.

Three limits are bugs again. Each breaks a promise within the fault model, and its argument holds for this protocol, not for every one.

| Former limit | Its argument | What holds |
|---|---|---|
| No view opens if a leader has signed two branches and f others are down | Either branch may have a `voted` certificate, and those who are up see the same. It takes f+1 faults. Requiring every member's vote would cure it, and cost a trip whenever one is slow | Service resumes when one more member returns |
| An [outage inside a swap](../docs/membership.md#an-outage-inside-a-swap) needs a quorum of both committees | Either alone could fork the ledger | Service resumes with both |
| A member's flood can hide a pair of its own conflicting votes that no honest member signed too | Finding one pair in a flood takes traffic in proportion to the flood | It hides no vote that could go into a certificate, and no other member's pair |

| Test that was not kept or written | Why |
|---|---|
| A slow blackout, or late watchers, in the simulator | It has no compilers and no shared cores. Costs chosen to miss the limit would still miss it after a real cure |
| Swaps among disks that all take exactly 300 ms | Nobody was swapped. The test has 600 to 608 ms, which drift apart, and the member with the quickest disk lost its seat |
| A gateway pays a freshly stamped id after every archive is lost | It failed as expected, but what it asks for is [unsafe](id-horizon.md) |
