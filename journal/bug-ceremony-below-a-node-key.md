# A ceremony from before a node's new identity key seated a node that could not connect

**Found by** a model-run test of the operator's commands.

**How it showed.** Two of four members replaced their identity keys, and those blocks were lost. Every step of the ceremony succeeded, and the ledger stayed without a quorum.

**Cause.** The restarted ledger names the old keys, which `rotate-node-key` had deleted.

**Fix.** The file keeps them, [as for governance keys](bug-no-ceremony-below-new-keys.md). `finish` goes back to the plan's key, unless the node has certified blocks above the plan's roster, which may hold its present key. `sign` refuses a seat for a node that lacks the key.

**What is left.** A bank repeats its other lost acts by hand once the ledger runs. The ceremony does not check that a seated node which moved in lost blocks can be reached at its old address. If a change of key lies in kept blocks that the node has no certificate for, `finish` goes back wrongly, and the file's first two lines must be swapped.

**Test.** `LostRostersTest.nodesThatReplacedTheirIdentityKeysInLostBlocksTakeTheirSeats`.

**Cost.** Whoever steals the file gets the retired keys with the present one.
