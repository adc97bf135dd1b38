# A view change only for a leader that has stopped

## The problem

In a run of the reference deployment with the leader killed, three views ended while it was timed. The kill cost a longest wait
of 142 ms. An honest leader on a machine that had lost two cores to other tenants was deposed as slow, which cost 173 ms. And the
planned end of a view after 55 s cost 141 ms. So two of the three longest waits outside the swap were of our own making.

## What was chosen

A view change holds up every bank, and a handover almost nobody. So a view ends only when no handover can do the job: the
leader has stopped or broken a rule, or a member cannot vote in it. It landed in `74e14942`.

- Slowness is no longer a doubt. A voter that finds a turn slow would skip that member for a minute, and a leader that a quorum
  would skip hands over early. A liar can refuse, and then has the rest of its 1.5 s.
- A false verdict now costs a handover, so the detector needs fewer excuses. Two measures became one, from a batch's arrival to
  its notarization. The fading windows, and the exemptions for streams and for batches from before the turn, went.
- An old view ends only if some member says that it cannot lead in it. The next view's opener then takes no turns, which harms nobody.

All figures are from the simulator: seven members in four sites, four banks at 30 transfers/s, no CPU time, 12 s and one seed
unless a row says otherwise, the worst bank's waits in ms. A calm run has a p99 of 62 and a longest wait of 65.

| p99, longest wait, view changes | Slowness ends the view | It is not judged | It is skipped, at the turn's end | **It is skipped, and gives way** |
|---|---|---|---|---|
| A member's proposals are 45 ms late | 100, 111, 1 | 115, 118, 0 | 112, 118, 0 | **101, 106, 0** |
| They are 30 ms late | 87, 110, 1 | 96, 100, 0 | 91, 96, 0 | **90, 91, 0** |
| Every 2.1 s the leader's are 40 ms late for 400 ms, three seeds | 113 to 120, 127 to 132, 3 | | | **105 to 109, 123 to 129, 0** |
| Two members send everything 90 ms late | 71, 97, 1 | 71, 97, 1 | | **71, 97, 1** |
| A calm minute | 63, 86, 1 | | | **63, 66, 0** |

Not judging slowness at all would save about 70 lines. But a member that delays only its proposals would then hold every sixth turn at
1.8 times the calm wait, for ever.

A leader gives way only after 350 ms. By then what was said of it before its turn has lapsed, as at an epoch's start, when everyone is
skipped for a moment. And liars can have an honest member skipped, so its turn as an opener must not shrink to one block.

**Needless silences stay.** A leader that pauses for 40 ms cannot be told from one that froze, and a frozen one cannot hand over.
Such a change costs what a freeze does, and without the rule a freeze costs 60 ms more.

## What each rule gains by itself

Each row removes one rule. [turns.md](turns.md) has the limit that follows pauses, own lag, withheld batches and skipping as a whole.

| Rule | The run | With | Without |
|---|---|---|---|
| 30 ms of silence | The leader freezes, three seeds: longest wait | 94 to 112 | 162 to 175 |
| Its own timer, in place of the tick | The same | 94 to 112 | 100 to 122 |
| A silence is withdrawn | Single links from the leader hang for up to 100 ms: view changes | 0 | 2 |
| Withdrawn doubts count beside a NULLIFY | Half of its links hang for 20 to 80 ms, three seeds: longest wait | 120, 109, 110 | 136, 146, 112 |
| Demotion | A censor, 30 s: view changes, and p99 | 1, 65 | 3, 123 |
| Skipping a far member | One sends everything 40 ms late: p99 | 64 | 98 |
| | Two send everything 90 ms late: p99, and view changes | 71, 1 | 192, 3 |
| Skipping a member that is gone | It dies 200 ms before its turn: longest wait, and view changes | 66, 0 | 89, 1 |
| A lagging member asks to be skipped | It pauses for 45 ms in every 150: the same | 66, 0 | 79, 1 |
| A trailing member asks to be skipped | Proposals reach it 120 ms late: longest wait | 66 | 102 |
| Back-off | All proposals and votes are 80 ms late: view changes, and p99 | 7, 635 | 67, 1,155 |
| Congestion | A bank keeps 60 large batches waiting, and COMMITs take 250 ms, 3 s: view changes | 0 | 4 |
| Every clock is heeded after a failed view | One clock is a day slow and two members do not vote, 20 s: longest time with no block | 6.5 s | 11.2 s |
| The cold allowance | A member pauses for up to 350 ms twice a second: view changes, and p99 | 0, 209 | 3, 72 |
| Late banks | A bank sends only to the leader, 5 s: the others' p99 | 87 | 103 |
| Forked banks | It also sends the voters another chain 25 ms earlier, with no turns: the same | 60 | 89 |
| The pause after f+1 failed views | No proposal arrives for 6 s; all are 80 ms late: view changes | 8; 7 | 8; 7 |

The last gained nothing in those runs, so we removed it in `def73653`. But after a storm of 400 views with slow disks, the longest wait
was then 1.59 s, where a scenario allows 1.5. It is back. That is one seed, and we have not traced how the pause helps there.

The silence's own timer has no test that fails without it.

The cold allowance is a loss where only one member stumbles. It stays for restarts in which every JVM is cold, which the
simulator cannot show: see [crowded-restart.md](crowded-restart.md).

Two rules showed no gain here, and stay because they answered failures on real machines ([pacing.md](pacing.md)), where we have not yet
run without them. They are the excuse for a member that lacks many banks' batches (605 relayed batches either way), and the grace before
sending ahead. The overload plot, with CPU costs, ran alike without that grace and without congestion, so it seems never to congest.

Not measured: the window, the interval and bursts, which have figures of their own, and the rules that only bound a liar (padding,
whole claims, the turn's clock and order, skipping a proved cheat).

## It is still larger than it was

`liveness`, `Load`, `LeaderWatch` and `Heartbeats`. The 1,275 lines of [turns.md](turns.md) counted 109 more than these files had.

| | The release | With turns | With a clock for each member | Now |
|---|---|---|---|---|
| Lines | 946 | 1,166 | 1,268 | 1,266 |
| Named constants and settings | 31 | 23 | 23 | 20 |

We expected the measurements to retire several rules, and they retired only parts of the slowness detector. The next candidate is padding, at about 70
lines: a lying member's bank can fill the log as fast with valid batches, so the rule may bound little that the turn does not.

## Wrong guesses

**Congestion's test needed the slowness doubt.** Once slowness ended no view, that test passed without the rule. The rule's
real work is to excuse a leader whose window is full, which now has its own test.

**Demotion seemed useless twice.** The second time, the censor happened to open the next view, and such a member takes no turns anyway.
