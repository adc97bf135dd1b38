# `replayed: false` came after a lookup had given the outcome

**Found by** a model-run check of a record of requests.

**How it showed.** With one gateway and no fault: a write timed out, a lookup or a receipt said `applied`, and a resend said `replayed: false`. A caller that booked on the lookup was told that the payment was new.

**Cause.** Only writes took an outcome off the list of those that nobody had been told. A spare's reads never reached the writer at all.

**Fix.** Each gateway notes what its lookups, receipts and feed have shown, in `Shown`. Statements and holds read the feed. A resend is called new only if the writer has not shown the outcome,
and each spare has said since the resend that it has not either. A call that came before its batch was signed is still new, since nobody could have had its outcome then.

**Test.** `FirstAnswersTest`. The simulator now also fails any `replayed: false` for a call that came after a lookup gave the outcome.

**Cost.** A round trip to the spare, beside the look that such a resend made already. A page of the feed counts for all lower heights too.
So at a bank that follows its feed, a transfer whose first attempt timed out mostly gets no `replayed: false`.

**Failed attempts.** The promise was first reworded to leave lookups out. A model-run test then found two faults in the fix. A spare named only the highest height that it had shown, so a lookup of a later transfer made
an earlier one a replay; it is now asked about each outcome. And a writer with two spares stopped minding one that had been silent for 10 s; it now counts how many it has had at once.

The count is kept on disk, since the same test showed that a writer which restarted while its spare was cut off forgot it.

A new or wiped writer had no count, and called new what a spare that it had not heard from had shown. It now starts from [the number in its settings](refused-beside-an-unheard-twin.md).

**What a gateway cannot know.** A caller may learn an outcome from the payee, from a node, or from a gateway that no settings count and that has never reached the writer. The writer sees the same as for a caller who has learnt nothing, to whom 2.0.0 promises
`replayed: false`. No design serves both.
