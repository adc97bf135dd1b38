# A message that came again as its receiver started was kept for seven more days

**Cause.** A gateway reads its files only once it has caught up with the feed. A copy that came before that got a file with a new time, and the old file gave way to it.

**Cure.** The files are listed at once, and a copy takes the place and the time of its file.

**Test.** `MessageLifeTest.aMessageThatComesAgainAsItsReceiverStartsRunsOutAsSoon`.
