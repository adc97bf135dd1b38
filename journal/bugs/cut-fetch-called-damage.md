# A power loss during a state transfer was reported as damage

**Found by** a model-run test with real power losses.

**How it showed.** A standby logged `dropping the damaged snapshot fetching` at its start, once in each of two runs. Nothing was lost.

**Cause.** The file of a fetch is synced only when it is whole, and one with no head was treated like a snapshot that had rotted. That points an operator at a sound disk.

**Fix.** The node says that the transfer begins anew, as information.

**Test.** `StateTransferTest.aFetchThatNeverReachedTheDiskIsNotReportedAsDamage`.
