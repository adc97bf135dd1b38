# Turns, and a judge that is not a pile of detectors

## The problem

A leader stayed until it was caught, so each way to misbehave needed its own detector, and each false alarm its own
excuse. That had grown to nine files with 24 constants, 7 settings and five meanings of "under load", all mixed into the
voting code. A liar walked through it ([one-chain.md](one-chain.md)), and a frozen leader cost 205 ms.

## What was chosen

A leader owes things by deadlines, and a clock ends its turn whatever it does. Voting has no durations. The policies are
told the time and answer with data, and go by one `Load` and one `Timing`. It landed in `79d7c6d`.

Unless they say otherwise, the figures are from the simulator: seven members in four sites, four banks at 150 transfers/s,
no CPU time, one seed, the worst bank's waits in ms. They show what the protocol costs, and not what a machine adds.

## Turns, or a plain limit on a view's age

Both are the same build with other settings, so either can be run again: `{"turn": 55000, "view": 2000}` is the plain limit.

| 20 s, p99 and longest wait | Calm | One member frozen | One member 40 ms late |
|---|---|---|---|
| The release: no bound | 66.8, 70 | 68.5, 72 | |
| A view of 3 s | 72.5, 100 | | |
| A view of 2 s | 74.1, 100 | 83.8, 120 | 110.3, 139 |
| Turns of 3 s | 67.2, 71 | | |
| **Turns of 1.5 s** | **67.2, 72** | **69.1, 74** | **69.5, 74** |

A planned view change costs 30 ms and a handover almost nothing, since the trip to the successor overlaps the batches' own.
The plain limit also gives every bad member its view. The length of a turn made no difference that we could see, so the
bound on two liars in a row chose it.

On separate machines the two could not be told apart. Calm runs at 60,000/s had a median and a worst p99 of 78 and 144
with turns, 78 and 158 without, 74 and 145 with a view of 3 s, and 71.5 and 134 on the release, one run each. But other tenants
took up to four cores of a machine, and the median of one build drifted from 68 to 78, and the release's from 66 to 84.

## Who is skipped

| Option | Why not |
|---|---|
| The leader picks freely | Two liars hand over to each other for ever |
| Signed complaints in the header | A new statement, with rules for its freshness, for something that cannot affect safety |
| A member's own request is enough | A liar tells only the leader, and the voters then doubt an honest choice |
| **A leader skips on 2f+1 heartbeats, and voters accept on f+1** | Chosen. The header names the successor, so the result is on the chain |

With turns, the next view's opener could be the very member that just failed, one time in seven, which costs a second view
change. So it takes no turn in the view before.

## The longest wait when the leader fails

Five seeds each, the range in ms.

| The leader is | The release | Now |
|---|---|---|
| Killed, and its connections close at once | 93 to 101 | 90 to 113 |
| Frozen | 196 to 208 | 115 to 135 |
| 40 ms late | 142 to 145 | 115 to 133 |
| Censoring a bank | 201 to 204 | 173 to 187 |
| Equivocating | 121 to 125 | 95 to 112 |

One run each on separate machines, with the leader killed at 60,000/s, gave 218 ms before and 159 after, when calm waits
reached 85 to 115. That is 0.73 of the release's, where we wanted 0.65.

The design had signed doubts, sent early and carried in the NULLIFY so that nobody is left out of a view alone. One liar
could have saved those up. Ours are unsigned and are withdrawn when the leader is heard. In their place, a member that sees
a NULLIFY also counts the doubts that were just withdrawn.

Still to gain: the new leader syncs its claim after the opening, 2 to 3 ms that could ride on its NULLIFY's sync.

## What each rule gains by itself

Each row removes one rule. `scripts/heuristic-mutants` has a test that fails for each of these, and for 19 more.

| Rule | The run | With | Without |
|---|---|---|---|
| 30 ms of silence | The leader freezes: longest wait | 135 | 182 |
| | A member pauses for up to 150 ms twice a second: p99 | 70.5 | 93.1 |
| The limit follows pauses | The leader pauses for up to 40 ms twice a second: view changes in 12 s | 4 | 9 |
| Own lag | All pause for 150 ms each second: view changes in 12 s, and p99 | 0, 210 | 11, 240 |
| Withheld batches | A censor: longest wait | 185 | 1,563 |
| Slowness | A leader delays only its proposals, by 40 ms: p99 of 12 s | 100 | 111 |
| Skipping | One member is 40 ms late: p99 | 69.5 | 113.2 |
| | One is frozen: p99 | 69.1 | 75.0 |
| Demotion | A censor: view changes in 12 s | 1 | 1 |

Demotion showed nothing in that run, which ended before the censor's next turn. Its test runs longer, and counts a second
view change. Slowness gains far less than it did, since a turn ends by itself. [needless-view-changes.md](needless-view-changes.md)
has what became of it, and the gains of the other rules.

[pacing.md](pacing.md) has the failures that the window, the interval and the rules for late banks answer. We did not
measure those again, nor the back-off, the two rules for withdrawn doubts, or the exemption for streams.

These went: the detectors for rationing, withheld acts and held-back time; the separate clocks for proposals,
notarizations and finalizations; the grace for incomplete blocks; the cap on a first proposal's timeout; the allowance for
strain; and skipping a distant leader at a view's start.

## It did not end smaller

| | Before | After |
|---|---|---|
| Lines, with what shows the policies the world | 946 | 1,275 |
| Of those, the policies with the load signal | | 737, of which turns and the quick silence are 145 |
| Named constants and settings | 31 | 23, of which an operator can set 16 |
| Meanings of "under load" | 4 in ordering | 2, in one class, and the leader's own pace |

Pure policies need a driver, and turns need heartbeats that say whom to skip. Together those are 430 lines.

## Wrong guesses

**One and a half timeouts for a block.** Two clocks became one, so we allowed it more. A leader whose blocks never became
whole then lasted 50 ms longer than before. The timeout already holds two round trips, and one is enough.

**The padding test had never seen padding.** It passed with the verdict removed, because the liar's batches could overtake
its blocks and stall them. It now asserts the cause.

**An empty block to hand over.** That made an idle ledger's blocks come in pairs. A turn now ends with a block that is due
anyway.

**A handover judged on arrival.** A liar could send its last block before its turn began, and it was never checked. It is
now judged as the chain passes it.

**The cause was read too late.** A leader that has signed NULLIFY cannot lead, so most changes were counted as resignations.
The cause is now fixed when the member itself signs.
