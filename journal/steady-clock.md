# A node's time does not follow a step of its clock

Ledger time never goes back, and holds, days and deadlines go by it. So a forward step that a quorum follows cannot be undone. A node
now tells the time by `SteadyClock`, which every loop of its replica shares. No message and no rule changed: a heartbeat, a clock
reading and a block's stamp just carry the steady time, which 5.0.0 takes for an ordinary clock.

| The clock steps, and | The node |
|---|---|
| f+1 other members' heartbeats agree with the new time | Follows. At least one of them is honest, and has not itself stepped |
| A block that is later than the one before agrees with it | Follows. This serves standbys and watchers, which hear no heartbeats |
| The node was behind ledger time, and the step brings it nearer | Follows, and follows again if the clock then steps back to where it was |
| Nothing of that | Runs on by the monotonic clock, and raises `clock_stepped` |
| That has lasted an hour | Gains a tenth, or loses half, of the time that passes. It stays within 400 ms of a quorum, so fewer cannot drift off |

**Not chosen.**

- *Follow a step that has lasted some minutes.* A bad time source can last as long, and the whole jump is then made for good.
- *Follow once a quorum has stepped.* That is the very fault, a shared source.
- *Never follow without an operator.* A ledger whose members were all corrected would stay wrong until somebody noticed.
- *Follow every step back, since it ends nothing.* Ledger time would stand still, and the return would be a forward step that nobody can judge.
- *An act that sets ledger time back.* It needs new rules, and cannot revive a hold that has ended.

**What it cannot do.** A node believes its clock at the start. So f+1 members that are restarted with the same wrong clock, or that run
5.0.0, or f liars and one such member, take along all whose clocks have stepped likewise. A clock that is slewed is slewed in the
monotonic clock too, and so is followed. If all members' machines stand still together and [no kernel counts that time](bugs/suspension-taken-for-a-step.md), ledger time stays
behind until f+1 are restarted or the step is made up. While ledger time is ahead, a step of up to twice that lead looks like the correction
of a slow clock, and is followed.

## Gateways have no such clock

The first plan gave them one. It fails when everything starts with a wrong clock and is then set right: the gateway would keep the wrong
time, agree with the ledger, and reject every fresh stamp. So `Timetable` keeps no state, and lets the sender's stamp choose between the
gateway's clock and ledger time. The price is that a gateway with a slow clock takes a message for fresh if it is about as old as the clock
is slow. It is then paid after its limit, though never after a deadline that its sender wrote.

The simulator's `setClockError` is an error that no process can see arrive, and `setClockStep` is one that it can.
