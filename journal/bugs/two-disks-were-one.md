# Two banks of one process counted its disk twice

**Found by** a model-run test of [the rule of two disks](final-on-one-disk.md).

**How it showed.** Six messages between two banks of one gateway process were `ACSC`. Its data folder was lost, and they never arrived, though the sender's spare was listening.

**Cause.** The receiver's answer counted as a second disk wherever it ran, and came before the spare was asked.

**Fix.** If the receiver's bank has a gateway in the same process, the sender's other gateways are asked at once, and the receiver does not count for half a second.

**Still open.** With no such copy by then, the answer is `ACSC` on what may be one disk. Waiting for good would hold every return on a ledger with one gateway process until it is acknowledged. Two processes on one disk are not noticed either.

**Cost.** Up to half a second for such a return or pacs.009.

**Test.** `MessageLifeTest.aMessageBetweenTwoBanksOfOneProcessIsAlsoKeptByTheSendersSpare`.
