# A ceremony from before a node's new identity key seated a node that could not connect

**Found by** a model-run test of the operator's commands. A model-run test of the first fix found two more forms.

**How it showed.** Members replaced their identity keys, and those blocks were lost. Every step of the ceremony succeeded, and the ledger stayed without a quorum. After the first fix that still happened to a node one block ahead of the planner. And where the only copy of the ledger was on such a node, nobody could fetch it, so only one bank could sign.

**Cause.** The restarted ledger names the old keys, which `rotate-node-key` had deleted. The first fix kept them, but chose by the planner's certified roster and a guess from heights, and only in `finish`.

**Fix.** The file keeps them, [as for governance keys](no-ceremony-below-new-keys.md). A plan carries the roster with which it ends, proved against the state root that the banks sign. That roster alone decides, so a bank with no ledger decides as the others do, and it is also what `finish` writes to `roster.json`. `sign` takes a node back before it looks for a ledger, and refuses a seat for one that lacks the key. The node's file `gone-back` holds the key that it left, to which `cancel` returns. Each later `sign` and `finish` starts from that key, so only the last plan counts. `finish` also ends an interrupted rotation, whose `.old` file would mislead the next.

A node is left alone once it holds a block after the restart, or its bank has finished, since its key may then be newer. A planner that lies about the roster fails the replay. Until then it can only pick among a node's own keys, at a bank that has already destroyed its voting keys.

**Not chosen.** Replaying in `finish`, which a bank with no ledger cannot do.

**Tests.** `LostRostersTest`: `nodesThatReplacedTheirIdentityKeysInLostBlocksTakeTheirSeats`, `theOnlyCopyIsFetchedThoughItsNodeReplacedItsIdentityKeyInLostBlocks` and `aNodeThatWentBackComesForwardWhenTheLostBlocksReturn`. `CeremonyTest.aPlanProvesTheRosterAfterItsUncertifiedBlocks`. With `sign` taking no node back, the test of the only copy failed: no second bank could sign.

**Cost.** Whoever steals the file gets the retired keys with the present one. A plan holds a second roster.
