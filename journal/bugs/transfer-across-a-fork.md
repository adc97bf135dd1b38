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

**Two ways in which that was too wide,** from a later model-run review.

- Any node went ahead in a standstill, though only a member can be needed: no swap is ordered while the ledger stands still. Standbys and watchers now always wait. One that a handover or a restart
  gives a seat is a member from then on. `LineageTest.norDoesANodeWithoutASeatWhileTheLedgerStandsStillToo` failed without that. Three tests of the later check now use a member.
- In its quiet start a member dialled no standby, so it went ahead while an archive was up. A transfer now ends the quiet as it begins, which gives the archive the whole download and 2 s more to answer.
  `QuietStartTest.aMemberThatFetchesAStateDialsTheArchivesAtOnce` failed without that. It was not shown on real processes.

**What is left.** A member goes ahead if the ledger stands still for 2 s and no peer that is up has the old blocks, because service must resume within 10 s of a quorum's return and it may be in
that quorum. It takes a fork by more than f, nodes that prune, every archive out of reach and a standstill, all at once, and the question stays on disk.

**Why that stays.** No design removes it while disks are bounded and service must resume. As nodes prune today, a member that the quorum needs sees the same whether or not its last result is in its
peers' history, and it must vote in the run that has no liar. It is a [limit](../../docs/limits.md#proofs-of-cheating), and `LineageTest.aCheckThatNobodyCouldAnswerOutlivesARestart` shows what holds.

**A design that would narrow it, not built.** Keeping a hash for every block costs over 600 MB a day at the benchmark's 230 blocks a second, on nodes whose disks are meant
to stay flat. An independent check noted that a pruning node need keep them only from the lowest height that a seated member has signed, which is mostly seconds.
But that needs more than a store of its own. A node that has itself taken a state never saw those hashes, and a standby that gets a seat may stand at any height, so the hashes need
a transfer and a repair as blocks have. Wherever that failed, the member would have to wait, and a ledger with no liar would stop.

## A second attempt

The argument stands. Peers could keep, for each seated member, one path of hashes to the last height that they heard it sign, and update it with each block. That is small, stays flat, and could travel with a state.
But it answers only for that height. A member that was cut off on the other branch went on signing unheard, so its newest result is exactly what no peer has a path for, and an honest member whose last votes were lost looks the same.
