# A bad sector in a gateway's index stopped its start

**Found by** reading, during a model-run test of storage. It was not shown on a real disk.

**Cause.** RocksDB reports a failed read and a full disk under one code, and only a missing file counted as damage.

**Fix.** `Input/output error` counts too, so the index is restored from a backup or the ledger.

**Test.** `UnreadableIndexTest`. **Cost.** None.
