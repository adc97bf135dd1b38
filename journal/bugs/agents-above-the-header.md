# A directory's agents above its header were dropped

**Found by** a model-run test of the clients.

**How it showed.** A sorted `directory.csv` loaded with no identifiers, and a sound pacs.008 was rejected for good. A change above the header of `directory-changes.csv` was lost, and the former bank's account was paid.

**Cause.** A line above the header counted as data only if it named an account. A `bic` or `member` row names none, and passed for a title. So did a row of any table whose quoted cell went on in the next line.

**Fix.** A table says which words mark its rows that have no account. Every other reader needs an account in each row. What is above the header is [read as whole rows](title-taken-for-data.md).

**Test.** `DirectoryTest.anAgentsRowAboveTheHeaderIsNoTitle` and `CsvInputTest`.

**Cost.** At first [a title that began with `BIC`](directory-title-refused.md) was refused too.
