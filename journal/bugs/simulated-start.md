# A simulated node heard messages before its start had returned

**Found by** the seed search: seeds 190 and 1176 of `faults` on 173fe417.

**How it showed.** A node that started on a slow disk crashed with a `NullPointerException`, since a peer's handover reached its block store before the task that opens it.

**Cause.** The simulator. A start waited 549 ms for its disk, so its first tasks were posted that much later, but it joined the network at once, and a peer that started meanwhile connected to it. A real node starts its network only after its replica's start has returned.

**Fix.** An endpoint joins the network when the code that calls `listen` has got that far.

**Test.** `SimNetworkTest.aProcessHearsNothingBeforeWhatItPostedWhileItWasStarting`. Both seeds pass on that commit with this change alone.
