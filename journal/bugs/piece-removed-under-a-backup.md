# A backup lost a piece to its twin's tidying

**Found by** reading, when [the backups](../gateway-backups.md) were designed.

**How it showed.** In a test, a gateway found a piece in the store and called its backup whole. Its twin, which had just found that no manifest named the piece, then removed it.

**Cause.** Only one side announced itself before it looked at the other.

**Fix.** Whoever removes pieces first stores their list, and then reads any manifest that has come since. A backup reads those lists after storing its manifest, and waits for its next turn if one names a piece that it needs. A removal stops after five minutes, and its list binds others for ten, so clocks must agree within five. Release 4.0.0 ignores the lists.

**Wrong at first.** All manifests were read twice, and the test of a failure at any call never ended. Reading only the new ones needs a name to keep its pieces, so a retry now takes a new name.

**Cost.** About three more calls to the store for each backup.

**Test.** `AutomaticBackupsTest.noBackupCountsOnAPiece…`.
