# A gateway that had just started deposed a healthy writer

**Found by** reading, after a report that a program with the SDK took over with no cause. It was then shown in the simulator.

**How it showed.** A gateway started on its old index, and a caller waited there. If the nodes took over 100 ms to prove the roster, it took the bank from a writer that had answered every probe. No answer was wrong.

**Cause.** A letter's key is checked against a proven roster, so until then each was dropped. The silence was held against the writer.

**Fix.** Until the roster is proven, a letter that calls itself a reply voids the probe that is being timed.

**Test.** `RivalGatewaysTest.aGatewayThatStartsDeposesNoWriterWhoseRepliesItCannotReadYet`.

**Cost.** A lying member can put off a starting gateway's takeover until an honest node has proven the roster.
