# An original that awaited its verdict paid beside its copy

**Found by** a model-run test of messages, which saw it once.

**How it showed.** The payee accepted the copy with a UETR first, and then the original. Both paid.

**Cause.** The original then came second, as a copy that had lost its UETR.

**Fix.** The writer finds the copy's names as it signs, and leaves the original unpaid. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `SealsApiTest`.
