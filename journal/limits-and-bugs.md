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
