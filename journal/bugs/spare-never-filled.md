# After one failure, no spare log segment was prepared until a restart

**Found by** reading, during a model-run test of full disks.

**Cause.** The half-filled file stayed, and passed for one that was under way. Syncs of votes were slower from then on.

**Fix.** It is deleted. **Test.** `RecordLogTest`. **Cost.** None.
