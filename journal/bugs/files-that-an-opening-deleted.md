# An opening could delete the only copy of a message

RocksDB deletes the files that its list does not name. So the store links them aside before it opens, and copies the rows of any that are gone afterwards. That had three gaps.

| How it showed | Cause | Cure |
|---|---|---|
| An older folder was copied over a store that had been begun anew, and 53 rows were lost | Only tables were linked. The new store's log had a lower number than the old list expects, so it counted as obsolete | Logs are linked too, if the folder has more than one log or list |
| The same, while one table could not be opened: 31 rows | The first error ended all linking, and the opening went on | Each file is linked by itself, without following it. A folder that cannot be listed is not opened |
| By reading: a message from a file that could be read only later waited for the next start | Nobody was told of it | The spool lists its messages again, and they are backed up |

**Test.** `DamagedStoreTest` found the first two, at seeds 18 and 334. `StoreFaultsTest` has the first and the third.
