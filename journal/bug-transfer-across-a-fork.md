# A state transfer carried a node across a fork

**Found by** reading, and listed as a known limit.

**How it showed.** A node on one branch took a state of the other and voted on it. It noticed only when the skipped blocks
arrived, which they never do on a node that prunes, and a restart made it forget the COMMIT that it had to compare.

**Cause.** The check was a by-product of filling in blocks, and lived in memory.

**Fix.** Before it takes a fetched state, the node asks the core and standby nodes for a history proof from that state down
to its newest certified block and its last COMMIT. Another result there is a fork: it raises the alarm and keeps its own
state. The questions are on disk until they are answered, whatever the node prunes.

**Test.** `LineageTest`. Two tests in `StateTransferTest` now withhold these proofs, so that they still reach the later check.

**Cost.** A round trip and two small synced files for each transfer. A node that is behind all pruning stays behind while no archive is up.

**The rest.** At first the node took the state unchecked after 2 s, or once every peer had declined.

**An independent check** found that a trade-off and no proof. Now the node waits for as long as the ledger certifies blocks without it, which costs no service. Three older tests
needed it to take an unproved state, and now show it a ledger that stands still.

**What is left.** If the ledger stands still for 2 s and no peer that is up has the old blocks, it still goes ahead, because service must resume within 10 s of a quorum's return and this node may be in
that quorum. It takes a fork by more than f, every holder of the old blocks out of reach, and a standstill, all at once, and the question stays on disk.

**Why that stays.** Take a member whose last result is at height h, and a quorum that needs it. Its peers have pruned h, and no archive is up. In one run h is
in their history. In another, over f liars have forked, and it is not. The peers' state and certificate are the same in both, and they have kept nothing else
that depends on h. So the member sees the same. It must vote in the first run, which has no liar, and so it does in the second, which is beyond the fault
model. To tell the two apart a peer must keep something for each height. Standbys and watchers are not exempt, since a restart ceremony needs them level with a
ledger that stands still. `LineageTest.norWhileTheLedgerStandsStillToo` shows it, and is expected to fail.

**Rejected.** Having pruning nodes keep enough hashes to answer. The asker may be at any height, so that is 32 bytes for every block, or over 600 MB a day at the benchmark's 230 blocks a second, on nodes whose disks are meant to stay flat.
