# A hung backup store kept the inbox shut, and banks queued for a sound one

**Found by** two independent tests of the backups.

**How it showed.** With a dead file server and a disk that was full for 8 s, every offer was rejected until the server came back. With 40 banks and 150 ms for each call, a return waited 54 s.

**Cause.** The search for stray backups ran, with no limit, on the thread that each life of the exchange waits for. And all banks of a process held one lock through their listings, reads and deletes.

**Fix.** That search has a thread of its own. The lock is gone: only reads of over 256 KiB and listings of several pages take turns, which still bounds the memory. A bank takes a turn at restoring only once it has found a backup.

**Test.** `BackupSuccessionTest.aCallThatHangs…`.

**Cost.** A process holds up to 256 connections to a bucket.
