# How soon to give up on a leader

This is how the first release decided. [turns.md](turns.md) has what replaced it.

## The problem

The longest wait in a failure is the time to notice it, two trips to change the view, and the usual 60 ms. Noticing early
risks needless changes on a jittery network. And a leader that stays just inside any fixed timeout sets everyone's p99.

## What was chosen

A needless change costs about 40 ms once, so the timeout can be tight: 60 ms plus two measured round trips plus four
syncs, about 105 ms across sites. It needs f+1 members to agree, so one member's hiccup changes nothing. A closed
connection needs no timeout at all.

Slowness is judged against the network and not against the timeout. A voter has the same batches as the leader, and by
the triangle inequality a batch should come back in a proposal within one round trip and a block interval. Three 80 ms
windows in which most banks were served later than that depose the leader.

With the whole deployment at 60,000/s, a killed leader cost a longest wait of 196 ms, a frozen one 215 ms, one that delayed
everything by 40 ms 165 ms, and one that censored the smallest bank 207 ms. The 40 ms leader was well inside the timeout,
and only the comparison removed it.

## The base timeout, from 10 to 240 ms

The study is commit `133e668`, and the next change removed it. It ran in the simulator, since only there can every
setting meet the same jitter: seven members in four sites, four banks at 50/s, one seed, one minute, and then a frozen
leader. It includes no CPU time. Jitter is a random extra delay for each message, up to the figure given. In the last
column a random member also pauses for up to 150 ms twice a second, as on an overcommitted host.

| Base timeout | Longest wait when the leader freezes, 1 ms of jitter | The same, 20 ms | Needless changes a minute, with 1, 20 or 60 ms of jitter | With pauses: changes, and worst p99 |
|---|---|---|---|---|
| 10 ms | 146 ms | 296 ms | 0 | 10, 131 ms |
| 30 ms | 165 ms | 298 ms | 0 | 11, 155 ms |
| **60 ms** | 197 ms | 328 ms | 0 | 5, 133 ms |
| 120 ms | 259 ms | 376 ms | 0 | 2, 132 ms |
| 240 ms | 371 ms | 496 ms | 0 | 2, 131 ms |

We expected jitter to be the danger, and it is none: the measured round trip grows with it. Pauses are what cause
needless changes, and even eleven a minute hardly move the p99, because replacing a paused leader costs about as much as
waiting for it. So the choice is made by the longest wait. 60 ms is the largest of these that meets the goal of 250 ms.

## Failures and wrong guesses

**Our own lag was counted against the leader.** Deadlines ran from a message's arrival at the network thread. On a starved
machine the ordering loop read proposals seconds after that, found them overdue, and doubted every leader at once. With
54 nodes at a load average of 385, views went from 28 to 45 in 28 s and nothing was certified. The loop now measures how late
its own timer fires and adds that to every deadline, and each round of votes has its own deadline.

**The lag had a cause of our making.** Every relayed batch walked the whole tree of uncertified blocks, so the work grew with
the square of the backlog, and a promoted standby's ordering loop ran 20 s behind. That walk is now requested, and runs
once behind whatever is in the mailbox.

**Patience began afresh in each epoch,** so a loaded committee relearned it through three or four view changes after every
swap. It now outlives epochs.

**"Some leader's clock will do" was wrong.** The design has a leader fall back to its parent's time. We left that out, since
the member with the slowest clock is always acceptable and will lead in the end. The simulator showed that "in the end" can
exceed ten seconds with a bare quorum. Leaders now learn the others' clocks from heartbeats and stamp a time that a quorum
accepts.

**The dark member.** The design resends the highest finalization while nothing moves, and we left that out because a stall
would end in a view change anyway. It does not when the liar keeps finalization going for just enough members: see
[the simulator's findings](bugs-found-by-simulation.md).
