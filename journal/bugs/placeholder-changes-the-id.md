# Adding or dropping `NOTPROVIDED` paid again

**Found by** a model-run test of paying twice, on real processes.

**How it showed.** Version 2 of the schema needs a `TxId`. The copy in version 8 left the placeholder out, and paid too.

**Cause.** The placeholder counted as no name, but was hashed into the id.

**Fix.** The ids stay as published. Names leave placeholders out, and the ids of each spelling are looked up for what 4.0.0 paid. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `CopiesTest`.
