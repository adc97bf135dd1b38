# The last searches before 3.0.0

## Seeds

About 5,900 seeds from 42,000,000 on ran with all six plots, on 6bbf7790, 11fbe780, b918b265 and f43b0223. [One failed](bugs/commits-far-apart.md).
The aim was 20,000 on the final code. A seed took about nine core-seconds, and the cores were needed for the fixes, so that was missed.

## Removals

`scripts/outcome-mutants` caught all 31 on 11fbe780. `scripts/mutants` caught 74 of the 77 that ran, on that build and 6bbf7790, with fewer seeds than its usual 3,000.

| Not caught | Seeds tried |
|---|---|
| `ceremony-keeps-what-was-decided` | 839 |
| `recover-from-overload` | 120 |
| `early-answers-raise-the-floor` | 120 |

Whether more seeds would catch these, or another safeguard now covers them, was not traced. The five of the plot `liars` and `scripts/heuristic-mutants` were not run.
