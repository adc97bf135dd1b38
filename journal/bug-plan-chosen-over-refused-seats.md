# A restart is chosen over the refusals of the banks that it seats

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** With seven banks and four seats, two members lacked the plan's identity keys and refused. The others accepted, the two then signed, `finish` exited with 0, and the ledger never resumed.

**Cause.** A bank checks its seats only until two thirds have accepted the plan, and nothing requires a seated bank's acceptance.

**Open.** It has no test yet.
