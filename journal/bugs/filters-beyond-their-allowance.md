# Many banks' id filters could outgrow the machine

**Found by** a model-run reading of what grows with random UETRs.

**How it showed.** In a test, twenty filters took five times the process's memory for them.

**Cause.** Large filters shared an allowance, but each was granted up to an eighth of the heap whatever was left. For 250 banks on 500 MB that is 15 GB.

**Fix.** Only 128 KiB is granted so. A filter that cannot grow sends more ids on to the disk, and stays right.

**What cannot be bounded.** A random id does not tell its age, so one that was forgotten could be paid again. The disk therefore grows with them, and lookups slow once the filters are [crowded](../old-gateway.md). Memory does not.

**Test.** `OldIndexTest.manyFiltersThatEachFitTheHeapKeepToTheAllowanceTogether`.
