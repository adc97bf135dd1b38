# A benchmark saw a credit that the feed lacked, and left early answers unconfirmed

**Found by** `bench --via messages`, far overloaded. A model-run check of clients' records then looked for the causes.

| How it showed | Cause | Fix |
|---|---|---|
| A payee had heard `ACSC` of a credit that its feed lacked | The audit fixed the feed's end at its first page, and then judged all that its pollers had heard by its last. Payments that the run had given up were still ending | It judges what was heard before it asks for the feed |
| Thousands of early answers got no COMMIT certificate, and the run passed | A bank was given up at its first pending answer, while its gateway still worked off the overload | They are asked for again, for as long as any comes within a minute. One that is left fails the run |

The record of the first run was deleted, so its cause is inferred from the code. An inbox's `ACSC` is made only of a proven page of the feed, and a separate overload check found all of 22,486 credits there. In that check, all of 14,305 early answers were confirmed once they were resent.

**Test.** `CheckerTest.anEarlyAnswerIsAskedForAgainAndFailsTheRunIfItStaysOpen`. The audit's race has none.
