# A gateway with many waiting messages died at every start

**Found by** an independent test of the limits.

**How it showed.** With 173 MiB of waiting messages and a heap of 192 MB, each start ran out of memory.

**Cause.** A backup's file of ten minutes of messages was read into one array.

**Fix.** It is read one message at a time, and the large reads of a process share a sixteenth of its heap.

**Test.** `KeptCopyTest`.
