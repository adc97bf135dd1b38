# A paid id was `refused`, and a gateway that started in an outage refused nothing

**Found by** the fault run, and a model-run check of a record of requests.

**How it showed.** A cut-off spare or writer said `refused` for an id that its twin had paid, also in `submit`'s rows and after its own lookup had said `applied`.
A gateway that started without a quorum left every write `pending` until its timeout, even ids that its index had.

**Cause.** One status stood for two facts: this attempt was not sent, and the id is unused. A gateway that knew only the first either claimed both or said `pending`.

**Fix.** The status `unknown` says only the first. It is a 503 at once, like a refusal, and counts as one among a caller's attempts.
`refused` now comes only from the writer, while it hears more than f members and was still proving its bank's head when the last certificate came.
Before turning anything away a gateway uses its index in every state, the outcomes that it has forwarded, and its twin, which it now calls by the opening in its index when no node can prove a head.
A call that an earlier life signed or forwarded stays `pending`.

The TypeScript client also stayed with a cut-off gateway for a partly paid array or a cancel, and threw `Unproven` at the 202 for an open id's receipt. Both are fixed.

**Test.** `UnknownFateTest` and `gateway.test.ts`. The simulator no longer excuses a refusal of what a spare forwarded in an earlier life.

**Cost.** Programs that list the statuses need the new one.

**Wrong at first.** Members send only new certificates, so in an outage a writer heard nobody and said `unknown`. It now polls them. That let a writer that had been away count as in touch again, so it must also have proven its head since.

**Not chosen.** `pending` for a gateway that cannot know: it says that the write was taken, and the caller could never give it up. Letting a spare refuse on f+1 members' word:
the id may still lie in their pools, signed by a writer that has since died.

## Three more ways

**Found by** the seed search (`faults`, seed 294 of f0724cb2), by reading, and by a model-run check of a record of requests.

| How it showed | Cause | Fix |
|---|---|---|
| A spare passed on `refused` for an id, took over, and signed an earlier call's copy of it | The writer had refused that copy too. But the earlier call also held an open id, so its answer waited, and the spare never heard | The writer answers a spare's call as soon as it turns any of it away. The open ids are `pending` |
| An overloaded writer, cut off for under 1.2 s, refused what its spare had paid | It took recent messages for proof that nobody had taken over, and a takeover needs 100 ms | Beside a twin, `refused` needs a look since the call. Otherwise it says `unknown` |
| A writer that had missed a takeover refused its payment in the outage that followed | A look from 1.5 s before the last certificate counted | Beside a twin, the look must be later than that certificate |

A cut-off spare also said `unknown` to a cancel or an `await=commit` of an id that it had answered, and forgot its lookups. It now gives the outcome, or `pending` if it cannot compare the fields.

**Test.** `TrueAnswersTest` and `UnknownFateTest` have a scenario for each. The simulator now fails any refusal of an id that was on the ledger before the call, and any `unknown` of an operation whose outcome
that gateway has given. `chaos` no longer excuses the refusal of a cancelled id. Both still allow an attempt at the other gateway to apply after a refusal, which the next section explains.

**Cost.** A bank with two gateways mostly gets `unknown` for an overload, with the same HTTP code and the same rule for giving up.

**Not enough.** A look from before the call proves nothing. [A poll after each call](bugs/seeds-refuse-what-is-placed.md) has replaced these rules on looks.

## What no design can do

A copy that is still in a socket or at the other gateway can apply after a refusal, since the refusing gateway has never seen it and the caller must be free to send a refused id again.
Without a quorum nothing can be proven either, so the members that a writer hears may lie about a takeover, or lack its certificate.

**An independent check** found it sound that a gateway with no quorum cannot prove an id unused.
