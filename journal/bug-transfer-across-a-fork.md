# A state transfer carried a node across a fork

**Found by** reading, and listed as a known limit.

**How it showed.** A node on one branch took a state of the other and voted on it. It noticed only when the skipped blocks
arrived, which they never do on a node that prunes, and a restart made it forget the COMMIT that it had to compare.

**Cause.** The check was a by-product of filling in blocks, and lived in memory.

**Fix.** Before it takes a fetched state, the node asks the core and standby nodes for a history proof from that state down
to its newest certified block and its last COMMIT. Another result there is a fork: it raises the alarm and keeps its own
state. The questions are on disk until they are answered, whatever the node prunes.

**Test.** `LineageTest`. Two tests in `StateTransferTest` now withhold these proofs, so that they still reach the later check.

**Cost.** A round trip and two small synced files for each transfer, or 2 s if no peer that is up holds the old blocks.

**Left open.** After those 2 s, or once every peer has declined, the node takes the state unchecked and may vote. Waiting
for good would be safe, but then an archive that is down could stop a ledger without a single liar, and a fork needs more than f.

**An independent check** found this a trade-off and no proof. Pruning nodes could keep enough hashes to answer.
