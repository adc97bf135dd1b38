# A watcher never checked the blocks that it skipped

**Found by** design: the manual had listed it as a limit, though every certified block is to be checked again. Reading then showed a second gap.

**Cause.** A watcher that fetched a state went on from there, and nothing remembered the stretch below. And batch signatures were checked in a queue beside
execution, so a block could be stored first. A restart forgot the queue, and replayed such blocks without looking at their signatures.

**Fix.** Before a fetched state replaces the watcher's own snapshot, that snapshot is set aside and the end of the stretch is noted on disk (`Unaudited`). Once the watcher is
current, `SkippedAudit` fetches the stretch and executes it on a second state, with checkpoints. A fault raises the same alarm as in a new block. A second skip only moves the
end, so the disk holds one more snapshot at most. A folder with no such note has audited nothing. The status shows what is left.

The queue is gone. Signatures are checked where certificates are, before a block is executed.

**Test.** `AuditedBlocksTest`. The test that showed the bug gave its watcher no opening balances, and no node can execute a block without the state before it. It now requires that this
watcher shows the stretch and the obstacle, and checks every height once it has the balances.

**Cost.** While it lasts: a second state in memory, half a core and the signature checks, and the blocks' bytes from standbys. After the upgrade each watcher audits the whole history once.

**Rejected.** Never skipping, which is simpler, but leaves a new watcher blind to new blocks for as long as the history takes.
