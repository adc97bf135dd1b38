# A fault of a gateway's disk destroyed what was sound

**How it showed.** A disk that was full for ten seconds cost the whole index of credits. One flipped bit made the inbox skip unacknowledged credits. Zeroed letters lost 2 to 8 of 2,000 paid messages, although the backup store had them.

**Cause.** Each store decided for itself what an error meant, and most took any error for damage.

| Store | It did | It now does |
|---|---|---|
| Credits, holds, days | Deleted the index at any error | Closes it, and opens it again. Only damage deletes it |
| Ids | The same, if a lookup met the error | Opens the same index again |
| The parties of offers | Went with the index of credits | Are copied from its tables and its log into the next |
| The inbox's mark | Owed nothing if it was damaged or missing | Has a copy. With neither, every credit is owed |
| Letters | Deleted the store's copy of a damaged one, and the older of two files unread | Restores it, and keeps both files until the message ends |
| A letter that had ended | Came back if the store had failed to delete it | Leaves an empty file until the store is rid of it |
| Evidence | Never read the copy of a missing file | Reads either, and mends the other |
| An index on a mount point | Failed to delete or rename the folder | Replaces the files in it |

**Cure.** `DiskFaults` alone tells damage from a passing error. A bad sector used to be known by the words "Input/output error", which a locale can translate. It is now a file that fails a second read while its disk takes another file.

**Wrong guesses.** RocksDB's own `Corruption` was not enough to go by. It reports a table that it cannot open under that code. It takes a `CURRENT` that it may not open for none, and begins anew. With a list of files that is cut short it deletes the tables that it has forgotten, so they are held by hard links while it opens.

**Left.** The parties in a damaged block are lost, as they are with the whole disk. A return that needs them stays `PDNG`. [Later tests](marks-that-hid-credits.md) changed what a gateway with no mark does.

**Test.** `CreditIndexFaultsTest`, `ShelvedLettersTest`, `InboxMarkTest`, `RocksStoreTest`, `UnreadableIndexTest`, `DamagedSpoolTest` and `GatewayDiskFaultsApiTest`.
