# A bank's costly calls ran on the socket threads, and on every core

**Found by** the drill `greedy-clients`, and by a known-failure test for it that once hung in `HttpServer.close`.

**Cause.** A costly call waited for its turn on a virtual thread, and its handler was chained to that with `thenCompose`. If the turn came before the chaining, the handler ran on the socket thread. The test's handler blocked, which none may,
and was released only after the server had closed, which needs that thread. So both were at fault. Besides, short pages of the feed were written on the socket thread at no charge, and long ones on eight virtual threads at once.

**Fix.** A costly handler and its answer run on the bank's own threads, which are a quarter of the cores. A long page is written there 256 entries at a time, and waits for its reader without holding one.

**Test.** `HeldByRequestsTest.aPartysCostlyCallsAndTheirAnswersTakeOnlyItsOwnQuarterOfTheCores`, in which nothing waits for the test. Before the fix it found the work on the socket thread and on virtual ones.

**Cost.** A bank's feed and operating calls queue behind its own large bodies. Not measured.

**The drill still fails.** It ran on eight cores of its own with its folder in memory, while the machine's load average was about 100. No payment failed. `unread-answers` had 65 ms in calm and 73 ms beside the client,
where an earlier run had 26 and 131. But so high a calm shows little. [Five other cases missed](../release-2-figures.md#beside-a-misbehaving-client), of which only `large-bodies` had in that earlier run.

In another run the collector's log showed about 300 ms of pauses in the 14 s of `large-bodies`, many begun by large arrays. That is over 1% of the time, so it sets the p99 of every bank in the JVM. No share bounds a pause,
and the cure would be bodies and answers kept in small pieces, which was not built. The other four were not traced. No test shows this, since it is a matter of time alone.
