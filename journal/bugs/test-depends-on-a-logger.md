# A test failed after a command had run in its JVM

**Found by** a full run of the tests on five JVMs.

**How it showed.** `StateTransferTest.aFetchThatNeverReachedTheDiskIsNotReportedAsDamage` saw no log record.

**Cause.** `restart report` and the check of a backup raise the level of the replica's loggers. Tests run them in their own JVM, so the result depended on which class came first.

**Fix.** The test sets the level of the logger that it watches. Its assertion is the same.

**Test.** It passes with the parent logger set to `WARNING` beforehand.
