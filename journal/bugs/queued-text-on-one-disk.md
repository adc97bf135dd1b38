# A `queued` payment's rejection was lost with one disk

**Found by** an independent test of the operator's tools. No release had the bug.

**How it showed.** A bank with one gateway and a backup store queued ten payments, of which five were rejected. Its disk was lost within the minute. The five were then in neither the queue, the cursor nor a search.

**Cause.** `queued` waited for a second disk to have the queue's row, but not the record's text. The queue ends a used id with no word, and the record finds a rejection only for a text that it has.

**Cure.** `queued` waits for both. Noting the text again at each end was the other way, but a spare ends every payment so, and would store each text twice.

**Cost.** A bank with no twin writes a queued message to its backup store twice.

**Test.** `QueueTest.queuedIsSaidOnlyOnceItsTextInTheRecordIsOnTwoDisksToo`.
