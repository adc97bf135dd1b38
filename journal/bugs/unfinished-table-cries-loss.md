# A kill in a flush made the next start report a loss

**Found by** an independent test, which killed a gateway as soon as a new table file appeared in its store.

**How it showed.** The next start logged the error "messages or parties of offers may be lost with .../salvage/N.sst: file is too short (0 bytes)". Nothing was lost, since the rows were still in the log.

**Cause.** Before a store is opened, `Salvage` links all its tables, since RocksDB silently deletes those that a damaged list of files has forgotten. RocksDB also deletes a table that it never finished. Its link was left, could not be read, and was reported as damage.

**Cure.** An unfinished table looks just like a whole one that was cut short, so `HeldTables` asks the other files. It drops a link in silence only if all of these hold:

- The store opened with no complaint. A table that is in the list and is cut short fails the opening.
- The store had one list, and the table's number is above that list's.
- That list, or a table in it, has a higher number than the oldest log. A flush begins a log, writes its tables, lists them and deletes the log before. So a list that has forgotten a flush knows no file as new as the log that is left.
- The file does not open as a table. A whole one is still salvaged.

**Not chosen.** Ignoring every empty file, or every file that RocksDB drops, is one line. But a disk that loses synced writes can leave just that: an empty table, a list without it, and no log. This error is then the only sign of the loss.
Counting the logs does not serve, since an unfinished merge and a forgotten flush both leave one.

**Left.** These follow from the rule, and were not run. The false report can still come if the kill falls while the store has two lists, if RocksDB has begun a new list since it began that table, or if a second kill comes between the opening and the dropping of the link.
A true one is missed only if a table is cut short, and its list is also an earlier one that fits the oldest log. That takes an old log that has come back, or a merge that ended during the forgotten flush.

**Test.** `UnfinishedTableTest` has empty and half-written files after three kinds of past. It also requires the report for a table of the store that is cut short, with a whole list and with one that has forgotten it.
The six cases of unfinished files fail without the cure. The script that found the bug now logs no error in six kills, of which five left an empty file.
