# The last searches before 4.0.0

## Seeds

The aim was 20,000 new seeds with all nine plots, and that was missed. A first sample took 15 core-seconds a seed, on cores that other work needed.
So 20,000 seeds ran one plot each, the one at `seed mod 9` in the order of `Plot`, and whole seeds followed. Once compiled, a plot took about 0.7 s.
A profile found nothing to gain: the largest method had 5% of the samples.

| Seeds | Count | Plots | Build | Failed |
|---|---|---|---|---|
| 61,000,000 to 61,000,086 | 87 | All | 17b957e1 | None |
| 61,001,000 to 61,020,999 | 20,000 | One each | 17b957e1 | [61002584](bugs/ceremony-with-no-stored-block.md), [61006137 and 61010925](bugs/stale-snapshot-offers.md) |
| 61,100,000 to 61,102,301 | 2,302 | All | 17b957e1 | [61101530](bugs/rival-behind-a-revoked-opening.md) |
| 61,102,302 to 61,103,457 | 1,156 | All | 7dfc632a | None |
| Of 61,103,458 to 61,104,072 | 610 | All | a0372b52 | None |

All four were stalls. Each passes on its own build with its fix alone.

## Removals

All ran on 17b957e1, and not again after the last changes to ordering and the gateway. Removals that those changes added are not counted.

| Script | Caught | Not caught |
|---|---|---|
| `scripts/mutants` | 83 of 86: 73 within 20 seeds, and the last by seed 318 | `ceremony-keeps-what-was-decided`, `recover-from-overload` and `early-answers-raise-the-floor`, in 20 seeds each and [more before](checks-of-3.0.0.md) |
| `scripts/outcome-mutants` | 31 of 31 | |
| `scripts/heuristic-mutants` | 56 of 58 | `bursts`, `fast-clocks-need-more-than-liars` |
| `model/check` | All. `--long` was not run | |

Each of the five now has a test. The first three moved to `scripts/directed-mutants`.

| Removal | Why it went unnoticed, by our reading | Test |
|---|---|---|
| `ceremony-keeps-what-was-decided` | Reports also prove those blocks, unless the records are of 1.0.0 | `CeremonyTest`, with reports that have no proofs |
| `early-answers-raise-the-floor` | The poll covers the height, except at the caller's own floor in an outage | `OwnFloorTest` |
| `recover-from-overload` | Not traced. It was five safeguards in one, and is now five removals | `SearchQueueTest`, `GatewayBacklogTest` |
| `bursts` | A steady cadence now serves its scenario | `PaceTest` |
| `fast-clocks-need-more-than-liars` | Its scenario's opener is honest. Seeds catch the same edit | `CandidatesTest` |

## Two checks that had been loosened

| Check | Verdict | Now |
|---|---|---|
| The simulator's `Ceremony` | Former governors are rightly needed. But it believed any refusal that named one, and would have missed a plan made from too few | It counts by the checker's roster at the planner's height. The plan must be refused just then, and name just those banks |
| The fault run's `Refunds` | Any `DS02` passed after 7 s, so it also passed the bug that 52e161ac fixed | Another part must have gone to a gateway that was not found dead for 7 s, and that for 5 s answered no resend. `ResendsTest` checks the check |

`bench` now measures the default read. The `Teller` already resent JSON ids as pacs.008, and `IsoSchemasTest` already skipped visibly.

## Earlier releases' ledgers

The archives of 1.0.0 and 2.0.0 had no ordinary messages, so 80fac96 and d97caa40 were built and recorded new ones. `OldIdsTest` resends the ids of all three releases
by JSON, the SDK, `/v1/pacs.008` and, after the switch, `/v1/messages`. It does so before and after the switch, each time again with a wiped gateway, and verifies receipts.
Nothing paid again. It found [one wrong answer](bugs/twin-answered-by-another.md).

Release 1.0.0 left the id of a transaction in the wrong currency unused, so that id can still pay, for the first time. What it did pay stays `PDNG`,
and names the payment, where a gateway cannot work out both accounts.
