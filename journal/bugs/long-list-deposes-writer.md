# A spare that forwarded a long list took over from a healthy writer

**Found by** a model-run test of the SDK on real processes, with one list of 100,000 transfers. All answers were right.

**Cause.** The writer takes a list in one step on its loop, and replies to no probe meanwhile. The spare waited only 100 ms.

**Fix.** The spare allows 10 µs more for each operation that it has handed over in lists of more than 5,000, up to 1 s.

**Test.** `FailoverTest.aWriterIsGivenTimeForALongListThatTheSpareHasSent`.

**Cost.** A writer that freezes with such a list is replaced up to a second later. A spare does not know of a list that the writer's own program gives it, and may
still take over then, which costs one opening.
