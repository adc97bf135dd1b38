# Many banks' files, arrays or reports all ran out of time together

**Found by** model-run tests of resends and of the heap's budget.

**How it showed.** Every large pacs.008 that a process on four cores let in ended `PDNG`. When 249 banks asked for long reports for 25 s, 2 and 4 were served in two runs, and 100 and 91 callers gave up after 35 s.

**Cause.** Only memory bounded what a process began.

**Fix.** Writes share [a room in time](../time-as-a-room.md). Reports take turns, eight at a time on up to 16 cores. In the same load 67 were then served, each within 9 s, and all other calls got 429.

A report may rightly take hours, so its turn lapses after 30 s. It waits for its `min_height` before it takes one.

**Cost.** Each report asks the nodes one more question, and a refused one waits 2 s first.

**Left.** Indexes that catch up in the background take no turns. Just after 250 banks had each begun one of holds and one of credits, a report took over 60 s.

**Tests.** `WorkloadTest`, `ReportTurnsTest`, `DoorTest.aFileThatTakesAllTheCores…` and the drill `crowded-gateway`.
