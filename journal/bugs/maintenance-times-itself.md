# The maintenance drill timed its own queue

**Found by** `testkit/drills/maintenance` on eight cores: one wait of 55 s, and calls that were refused.

**The wait.** In a new run the drill stood still for three minutes while the ledger was well. A dump of its threads showed 1,016 of its 1,024 senders waiting for the lock on the drill's
own books, the oldest for an array that had been due for 83 s. Waits count from when an array is due, so the drill reported that as the ledger's. The run with 55 s was not kept, so we infer the same cause.

**Fix.** One thread keeps the books, and the senders take no lock. The drill also says when its longest wait was due and when it was first sent. Its load and its limits are the same.

**The next run** did not hang, and all 10,060,908 transfers were applied. Its longest wait was 86 s, of which 59 s had passed before the drill sent that array: one Python process on these full cores
offered 19,182 a second of the 20,000 to 22,900 that were due. A compiler shared the cores for part of the run.

**Left.** That run failed. It had 1,104,818 refusals, counting each attempt, and a single payment near its end was refused as `overloaded`. Up to 18 JVMs share the eight cores, each set up for a
machine of its own, and the drill restarts them one after another. A gateway refuses what the ledger cannot take within a second, and cannot tell cold members from an overload.
Queueing longer would [make an overload outlast its cause](steep-overload.md).

**Test.** `KnownCapacityTest` once demanded that nothing be refused, and was expected to fail. But a gateway cannot tell members that will be quick in five
seconds from members that will not. It now shows what can hold: no refused transfer is paid, and each pays once when it is resent. Likewise a
restarted member that the load outruns catches up once the load has eased.
