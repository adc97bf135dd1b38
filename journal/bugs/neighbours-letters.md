# Messages of one bank harmed its neighbours in a process

**Found by** a model-run test of gateway processes with many banks.

| How it showed | Cause | Fix |
|---|---|---|
| One bank left recalls and offers with thirteen that did not poll. Then 164 of a neighbour's 200 sound offers ended in `AB05` | All rooms share one budget, and nothing that is held gives way | Half of the budget is only for offers to a system that polls |
| 100,000 offers that lapsed ended the process with `OutOfMemoryError` | An overdue offer was kept, and counted nowhere | It has a room in that budget. One that does not fit is forgotten, and its ticket finds the outcome |
| One bank's folder hung, and a neighbour's messages got 503 | Banks shared eight threads for messages and eight for their files | Each bank that uses messages has its own |

**Cost.** Waiting recalls have half as much of the heap. A process has a thread for each bank that uses messages. Neither was timed.

**Test.** `HostileLettersTest.lettersLeftWithIdleNeighboursKeepNoOfferFromABankThatPolls` and `offersThatHaveLapsedStillCountAgainstTheHeap`, and `HungSpoolTest`.
