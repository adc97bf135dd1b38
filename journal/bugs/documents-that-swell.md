# A small document ended or stalled a gateway process

**Found by** a model-run test of what banks can do to each other, on real processes.

**How it showed.** One recall of 190 KB, from any participant or over HTTP, ended its receiver's process with `OutOfMemoryError`. An offer of 250 KB kept the threads for messages busy, so others' offers ran out. Four files with a text of one Arabic ligature also ended a process.

**Cause.** Each limit counted the bytes that came in, and three steps multiplied them. A namespace's name is declared once, but was searched for a message type at every element, and written out in full at every element that was passed on. That output was measured only when it was whole. And normalising a text can make it eighteen times as long.

**Fix.** A namespace's name may have 512 characters, and its type is worked out once for each document. Writing stops at its limit. A text may double as it is normalised, and gain what the standard's longest usual text could.

**Cost.** Text that is not plain ASCII is normalised twice. Not measured. A document beyond these limits gets 400 even if an earlier release paid it, like any other that cannot be read.

**Test.** `SwellingTest`, whose three cases failed before.
