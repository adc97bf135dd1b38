# Two nodes whose identity keys shared a folder wrote one `known-banks`

**Found by** reading.

**How it showed.** It was not seen in a run. Both would write the same draft at the same block, and a node that was behind could replace the other's later note.

**Cause.** The file was named after neither the node nor its key.

**Fix.** It is `NODE.known-banks`. The marks `signed-restart-*` stay shared: only commands write them, under a lock, and a bank's nodes all get the same ones.

**Test.** `KnownBanksFileTest`.

**Cost.** None.
