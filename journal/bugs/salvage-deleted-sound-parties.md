# The rescue of a damaged index deleted sound parties

**How it showed.** Reads of a gateway's table files failed for 14 s at a start, while the disk took other files. The index of credits was set aside, its tables could still not be read, and they were deleted. Apart from that, one zeroed sector in the index's log cost 4,999 of 5,000 offers' parties.

**Cause.** `GistSalvage` took one failed read for final. It also read the log through the check that refuses a whole folder for one hole.

**Cure.** A file that gives no bytes stays in `salvage`. It is tried again at each opening, and at most every 30 s when a party is asked for and missing. In a copy of the log, a hole, a wrong type or a bad sector becomes one record that fails its checksum, so RocksDB loses only the rest of that block.

**Left.** Such reads still look like a bad sector, so the indexes are restored or rebuilt. That costs time, and no data.

**Test.** `CreditIndexFaultsTest.aFileThatCannotBeReadForAWhileCostsNoParties` and the test after it.
