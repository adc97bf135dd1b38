# A paid message was lost while its backup was sound

**How it showed.** A gateway stopped with 2,000 paid pacs.009 waiting, and the files of its messages and its store were zeroed. Its backup store was sound. After the start, 49 of them never came.

**Cause.** The zeroed files that a stop leaves for release 5.0.0 were moved into the store. The courier read one, the restore put the sound copy in its place, and the courier then deleted that as damaged. It asked for another restore by clearing a flag, which the restore under way then set again. So the next backup lacked the message, and replaced the one that had it.

**Cure.** Deletions are counted under a lock. A restore vouches only for the opening and the count at which it began. A backup compares both after it has copied the messages, and before it replaces anything.

**Test.** `StoreBackupsTest.aMessageThatIsGivenUpDuringARestoreComesBackBeforeItsBackupIsReplaced`.
