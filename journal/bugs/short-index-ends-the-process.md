# A directory index that was cut short ended the gateway

**How it showed.** After the index was emptied in place, the next pacs.008 ended the JVM with SIGBUS.

**Cause.** The index was mapped, and the checksum of a page read the mapping directly.

**Fix.** A search reads its page of 4 KiB into a buffer, and checks and searches that copy. A short or unreadable file is damage like any other. The product maps no other file itself. `SharedFile` uses `RandomAccessFile`, because an interrupt closes a channel for every thread.

An index that could not even be opened, such as another user's, still kept the gateway from starting and failed every reload. It is now built anew too.

Each reload also opened four more handles until the next collection: 404 after 100 reloads. An index that has not changed now keeps its handles.

**Cost.** Two system calls for each search of a large directory. Among 3 million rows in the page cache, a search took 2.8 to 2.9 µs of CPU against 1.1 to 1.2 with the mapping, in one run of each.

**Tests.** `DirectoryTest.anIndexThatIsEmptiedInUseFailsItsSearchesAndNotTheProcess`, `anIndexThatCannotBeOpenedIsBuiltAnew` and `aReloadOpensNoMoreFilesForAnIndexThatHasNotChanged`.
