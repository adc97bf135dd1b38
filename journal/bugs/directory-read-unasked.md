# A start could read the directory again after a reload

**Found by** a failure of `DirectoryTest` on a busy machine.

**How it showed.** A change was in force though nobody had asked for it to be loaded.

**Cause.** A start with no index builds it on a thread of its own. If a reload overtook that thread, it still read the files afterwards, when they might be half written.

**Fix.** That thread reads nothing once a table is in use.

**Test.** `DirectoryTest.changesTakeEffectWithoutTheMainFileBeingReadAgain`, which shows it only when the thread is late. It failed once without the fix.

**Cost.** None.
