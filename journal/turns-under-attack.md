# What turns gave a liar

## The problem

Turns promise that liars lead for a bounded time, and that they cannot have an honest member skipped. A review of the code
looked for ways round both. Each suspicion became a test that failed. The figures are
from the simulator, one seed each.

| Attack | Before | After | Test |
|---|---|---|---|
| A leader orders a new key for its accomplice before each of its turns ends. It opens the next epoch, with a fresh clock | An act waited 6.3 s, until the four keys were used up | Under 4 s | `StolenTurnsTest` |
| Two neighbours overstay. One has a turn, the other opens the next view, and the first the one after | 5.6 s | Under 4 s | `StolenTurnsTest` |
| Each of two liars hands over at the last moment, and keeps that block from its successor, whose timeout then runs. With the 2 s timeout of congestion | 10.7 s | Under 8 s | `StolenTurnsTest` |
| A leader pads its last block | Its successor was skipped for a minute | It is skipped itself | `StolenTurnsTest` |
| A bank's acts expire between their vetting and their block, and three watchers offer them | An honest leader was deposed within 1.2 s, at no cost to the bank | No view change | `ExpiringActsTest` |
| A bank revokes one of two keys in mid-chain | What followed the revoked batch was the leader's waste | Excused | `WasteTest` |
| A forgery waits at a member that is starting | An honest member was ignored for 2 s | The forger is | `EarlyForgeryTest` |
| A NOTARIZE and a rival FINALIZE, seconds apart, in a view that decided nothing | No proof | Proved | `WitnessTest` |
| A whole quorum lies about a block's ancestors to a member that is catching up | The member signed towards `two_branches` | It refuses | `OneChainTest` |

Congestion doubles a liar's turn, so by arithmetic the first two were 18 and 11 s.

## The clock belongs to the member

The first two have one cause: the clock belonged to the turn, and liars decide when a turn begins.

| Option | Why not |
|---|---|
| An epoch's last block hands over | The next in line may be dead, which puts a view change into the swap. It does nothing across views |
| The next f openers get no turn | Liars get two turns in five, and can still come back by ending their successor's view |
| A demoted opener is left at once | Liars can have honest members demoted |
| A shorter allowance under congestion | Honest leaders need it in an overload, and the number of turns stays unbounded |
| **Time and waste add up until f others have had a block made final** | Chosen. It holds whatever ends a turn |

A member's clock runs until its last block is final, since until then the successor may not know of it. An account also
lapses after ten seconds. Otherwise an outage in which every view fails would use up every member's.

A first version cleared the present turn's time too. With f = 1, a leader whose execution lagged would then have restarted its
own clock with each of its predecessor's blocks, and overstayed.

## What remains

These are argued, and not run.

- **A liar can have its successor skipped.** It shows its last block to all but that member, or ends the view just after the
  handover. Voters cannot tell that from a successor that stalls. At worst the liars get f turns in f+1.
- **A bank can still cost an honest leader its turn** with acts that exclude each other. One of them takes effect, so its
  daily allowance bounds that.
- **Ordering waits on the evidence loop.** A member's votes are dropped while its share there is full. Two members that send
  nothing but forgeries should need about a third of that share's four seconds for each round of checks.

## Three seeds, run again on the builds where they failed

- **89411.** All six peers answered the restarted member, and none had received a vote of its beyond the old image. So no fence
  could have noticed, and the fault had promised what it did not set up. It now waits for a later vote to be delivered.
- **3099** took 8.2 s to resume. After failed views the timeout was 2 s, which is longer than a turn. One member of a bare quorum
  had left the view, and the other two passed the turn back and forth, each time with a fresh timeout. No liar is needed, and
  in `UnfinishedTurnsTest` the view had not ended after 20 s. A clock that runs until the last block is final ends it within 4 s.
- **1111** fails just before `c2e292a`, which compares the parents of proposals that no member admitted, and passes with it.
