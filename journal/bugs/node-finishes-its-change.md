# A killed `rotate-node-key` or `bank move` left its node cut off

**Found by** a review of [the fix for a stall](node-key-in-a-stall.md).

**How it showed.** The command ended between its offer and the switch. The act passed, and the peers refused the node's old key, or dialled its new port, until somebody ran the command again.

**Cause.** Only the command knew of the change.

**Fix.** The command leaves a note, `offered`, beside the node's settings. Once the command is gone, the node watches for being cut off as the command did, and starts again with the new key or port (`Lives`). Running the command again still tidies the folder.

**Test.** `TroubledChangesTest.aMemberTakesUpItsNewKeyThough…`, which had been expected to fail, and `andItsNewAddress`.
