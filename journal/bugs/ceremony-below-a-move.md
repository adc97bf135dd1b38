# A ceremony from before a node's move seated it at an address where it no longer listened

**Found by** reading, after [the same bug for identity keys](ceremony-below-a-node-key.md).

**How it showed.** Two of four members moved to other ports, and those blocks were lost. Every step of the ceremony succeeded, and the ledger stayed without a quorum.

**Cause.** A node answers only on connections of its own, to the address in the roster. Nothing remembered a move, and the settings of a moved node look like those of one behind a proxy.

**Fix.** `bank move` notes the address in the node's file `moved`. If the plan ends with another, and only the node's own port has changed, the ceremony takes it back to the old port along with its key. In any other case no command can know what reaches the node, so `sign` refuses the seat until the operator has arranged that and deleted the file. A plan that the consortium has already accepted is not refused, since others may be locked on it, and the commands then only say what to do.

**Not chosen.** Dialling the address from the node's own host, which fails behind many a NAT. Carrying the move in the restart's block, which changes the ledger's rules.

**Test.** `LostRostersTest.nodesThatMovedInLostBlocksGoBackToTheirPortsOrGetNoSeat`.

**Cost.** None. A move made under 1.0.0 or 2.0.0 left no note.
