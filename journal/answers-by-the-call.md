# `replayed` and `refused` speak of the call

**The problem.** `replayed: false` meant that no caller had learnt the outcome, and `refused` that the id was unused. A gateway can know neither without knowing every other gateway of its bank. Release 3.0.0 approximated that with a stated count, a file of twins, a memory of what was told and shown, a question to each spare, and an introduction that held reads back. Six bugs were mended there, and three stayed open. One of them made a restarted writer serve no lookups in an outage.

| Option | Result |
|---|---|
| Mend the three | Impossible: a gateway beyond a cut gives no sign |
| `unknown` in every outage | Sound, but a bank with one gateway loses `refused` |
| `refused` at once from any writer that has had no sign of another | Built first. Two tests of `UnknownFateTest` failed: a writer that is cut off before its spare's first letter said `refused` of a paid id. The new meaning allows that, but a program written for 3.0.0 would be misled by a mere cut |
| The same once f+1 members name its opening, and `unused` only on 2f+1 | Chosen. A bare `refused` of a paid id takes an unheard gateway and a liar, or a takeover that those members have yet to execute. It no longer makes a false claim |

`replayed` is now false only for the call that put the operation in the certified batch. The cost is that a caller whose first call timed out never sees false. The manual already forbade booking on it.

**Beside a gateway of 3.0.0.** An old writer asks its spares what they have shown, and would wait up to a second. A new spare answers "all of it", so every resend is a replay, which is always allowed. It leaves out the one impossible height by which the old writer counts its spares. On a line, `refused` keeps its old meaning, so an old spare passes on nothing false. `add-spare` deletes a stated count, which 3.0.0 would believe after a step back.

On real processes, with each release in each role, a resend after a lookup at the spare was a replay, in 3 to 31 ms.
