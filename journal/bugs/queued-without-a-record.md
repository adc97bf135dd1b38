# A queued payment was missing from the record, and so was its end

**How it showed.** Of about 1,500 payments in two runs with kills, one got no answer twice, then `queued`, and was cancelled. Neither gateway's cursor had its end.

**Cause.** By reading, since the run kept no trace: the record's note is made after the queue's row is written, and a kill between the two loses it. A resend
found the row, and made no note. A cancel has no seal, so nothing else could give the record its row. Nor did `queued` wait for the note to be saved.

**Cure.** A resend makes the note again, and `queued` is said only once the notes are saved.

**Test.** `QueueTest.queuedIsSaidOnlyOnceTheRecordHasItAlsoToAResend`.
