# An overloaded gateway dropped transfers that it had called `pending`

**Found by** `SheddingTest`, once an unrelated question of the spare had shifted its seed.

**How it showed.** Of 525 transfers that were `applied` or `pending`, only 455 were paid until the caller sent them again.

**Cause.** The gateway turns away the end of a long queue. It also did so just after a caller's time had run out, when nobody could be told.

**Fix.** A batch whose caller has left is signed.

**Cost.** Callers whose timeouts are shorter than the queue's wait get no shedding, only refusals of their new calls. The drill `overload` was not run again.

**Test.** `SheddingTest.anArrayLosesWholeGroupsAtItsEnd`, unchanged, which failed without the fix.
