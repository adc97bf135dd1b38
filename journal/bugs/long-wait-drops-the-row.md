# A payment that waited over `record_days` lost its row

Found by two independent tests, of messages and of the operator's tools. No release had the bug.

**How it showed.** A queued payment that was cancelled on day 16 never got its `release`. An offer that was accepted on day 16 stayed at `await_message`. A search for either was empty and `complete`.

**Cause.** An open row lies in the table of the day on which it was first seen, and a trim dropped that table.

**First cure.** A trim dates such a row anew, unless its deadline is as old as the rows that go. A feed's entry that is too old to keep still ends it.

**A wrong first step.** Every old text with a late deadline was first taken for open. But a view that is built again has those texts and not their ends, so every payroll of the last month would have come back as pending.
Only a row that this view knew as open is kept.

**What that left.** A view does not know of a row if it is built again, as after a lost disk, or if its gateway stops within a minute of the text and starts again when that is old.

**Second cure.** The queue knows which payments are open, so `LongWaits` notes their texts again. It looks at each payment that is older than the record's rows, whenever the queue screens it.

| The queue finds | It notes the text |
|---|---|
| Its id is unused | If the record has no row with a text |
| Its id is cancelled | If the cancel is younger than the record's rows. The cancel can come before the queue's first look |
| Any other end | Never. The payer has made that end, and has noted the text itself |

A row keeps the earliest of two texts with one `MsgId`, so an old copy would have pulled the new one out with it. An open row now stays if either is young.

**Not chosen.** A trim could note every open text again, with no help from the queue. That stores a year's payment 26 times, and does not help a row that the view never had.

**Wrong guesses.** The first version noted nothing until the gateway had agreed on the bank's secret. Only a payment made it do that, so after a restart it noted nothing at all.
The second believed a spare's index that an id was unused, and so brought back what had ended long ago. It now asks for the chain's head first.

**Left over.** A payee gets its row back only with the next offer. A cancel is still missed if the gateway dies between the queue's look and the note, or no node can prove the cancel's time just then.

**Tests.** `LongOpenRowsTest` and `LongWaitsTest`. Real processes that were stopped at once and started on day 16 also gave the row and its `release`.
