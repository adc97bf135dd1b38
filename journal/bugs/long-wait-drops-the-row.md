# A payment that waited over `record_days` lost its row

**Still open in part.** Found by two independent tests, of messages and of the operator's tools. No release had the bug.

**How it showed.** A queued payment that was cancelled on day 16 never got its `release`. An offer that was accepted on day 16 stayed at `await_message`. A search for either was empty and `complete`.

**Cause.** An open row lies in the table of the day on which it was first seen, and a trim dropped that table.

**Cure.** A trim dates such a row anew, unless its deadline is as old as the rows that go. A feed's entry that is too old to keep still ends it.

**A wrong first step.** Every old text with a late deadline was first taken for open. But a view that is built again has those texts and not their ends, so every payroll of the last month would have come back as pending.
Only a row that this view knew as open is kept.

**Left over.** So a gateway that builds its record again, as after a lost disk, lacks the rows that have been open for longer than `record_days`.
Worse, the script that first showed the lost `release` still shows it, in two runs of two. It restarts every process on days 8 and 16, and lets each run for only some seconds. The cause is not proved. We suspect that the view was
never saved in so short a life, so that each start took the old text again and knew of no open row. The queue knows which of its payments are open, and could note their texts again. The script of the late acceptance was not run to its end.

**Test.** `LongOpenRowsTest`.
