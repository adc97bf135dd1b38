# After a blackout, a bank fell seconds behind on its gateway's shared thread

**How it showed.** `scripts/short-chaos` once broke "Service is back within 10 s of a quorum's return", and usually kept it with only 2 s to spare. Most banks paid
within 2.5 s of a blackout's end, but one or two waited 7 to 8.6 s. Release 5.0.0 does the same.

**A wrong guess** was the 5 s timeout for a page of the bank's chain. A trace showed instead that the bank's loop ran its timers up to 4 s late, while another bank of
the same process ran on time.

**Cause.** [Banks' loops run on the thread of their sockets](../hosting-banks.md), which gives them half a millisecond between two readings of the sockets. In a cold
process on a crowded host those readings are slow: about two thirds of the thread's sampled stacks were reading or writing. A loop left the thread only after eight
long turns in a second, or for a high load. One that got hardly any turns showed neither, so it stayed, and its mailbox grew.

**Cure.** A loop that has not emptied its mailbox for 100 ms leaves the shared thread for a second, as a slow one does.

These are the longest waits after each blackout, with four members, two standbys, a watcher and two gateways of six banks on eight cores, at 500 transfers a second.
Other work shared the machine.

| Build | Longest waits |
|---|---|
| 5.0.0, one run | 7.9, 7.9 and 8.5 s |
| Before the cure, one run | 8.6 and 7.0 s |
| With the cure, two runs | 4.3, 5.7 and 8.3 s, and then 5.3, 3.7 and 4.2 s |

**What is left.** With the cure every bank had a writer within 3.5 s of its gateways' listening. In the wait of 8.3 s the bank had one after 2.6 s, and its spare took over
2.2 s later. Why it then took 3.6 s more to pay was not traced.

**Test.** `SharedThreadsTest.aLoopThatFallsBehindLeavesAThreadThatItsSocketsKeepBusy`. The simulator has no shared threads, so it cannot show this.
