# An interrupted move or change of identity key could not be finished while the ledger stood

**Found by** a model-run test of the latest fixes, by reading, and then shown on real processes.

**How it showed.** The act was in force, and the command was cut short before the node had switched. While the ledger ran, or needed only that node, running it again did finish the job. With no quorum it did not:

- `restart sign` said that the node lacked the plan's identity key, which lay in `identity.key.next`.
- `restart sign` gave a seat to a node that still listened on its old port, and `bank move` put it back there each time.

**Cause.** The ceremony knew only of finished changes. And a move that saw no new act take effect took that to mean that the ledger had the old address.

**Fix.** The ceremony uses the key in `.next` if the plan names it, and `finish` then removes that file, so the next rotation makes a fresh key. A move is not undone if the roster lists the new address. `sign` has a node with an unfinished move listen on the port that the plan names, which `cancel` undoes, and refuses its seat if the interface may have to change too.

**Failed attempt.** At first `sign` only refused, and said to run the move again. A model-run test of that fix pointed out that this cannot help if the act is only in the plan's last blocks.

**Tests.** `InterruptedChangesTest`. Its cases of the new key and the new port failed without the fix.

**Cost.** None. With no quorum `bank move` still exits with 1, since [only its own act counts](move-back.md).
