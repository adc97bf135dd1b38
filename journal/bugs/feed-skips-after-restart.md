# A reader of the feed skipped credits after a restart ceremony

**Found by.** A model-run test of the clients.

**How it showed.** A ceremony voided only empty blocks, up to height 168, and the ledger went on near 25. `feed --follow` waited at 169, and never printed a credit that was certified at 29. Readers over HTTP and the SDK had the same loss.

**Cause.** A position in the feed was a height, and a restart may use heights again.

**Fix.** A position also has the number of restarts, which each page gives. The gateway refuses one that lies above a restart which it does not count, and says where to go back to. A reader that passes no number counts none, so it cannot miss this. The line is the height of the restart's roster: that is certified history, while the plan's later blocks may be rivals of lost ones.

**Left.** After a fork, a bank on the abandoned branch must go back to where the branches part, which may be lower.

**Test.** `VoidedAnswersTest.aReaderOfTheFeedIsSentBackToTheRestartEvenOnceTheLedgerHasPassedItsPosition`.

**Cost.** On a ledger that has ever been restarted, readers must pass `restarts`. One may be sent back a few blocks though nothing was voided.

**Not chosen.** Heights that never repeat. Nobody knows how far the lost branch went, and every verifier expects an epoch to begin at the next height.
