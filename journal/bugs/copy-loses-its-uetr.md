# A copy that had lost its UETR paid again

**Found by** a model-run test of paying twice, on real processes. The manual had it as a limit.

**How it showed.** A transaction with a UETR and a `TxId` was paid, and then the same in version 2.

**Cause.** Its `TxId` was only in its seal, which the index of ids did not read.

**Fix.** The index takes the names in a seal. What 4.0.0 indexed is found in the feed. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `CopiesTest`, `ShortSealsApiTest`.
