# One unreadable sector among old blocks stopped a node at every start

**Found by** a model-run test of disks and the ledger's rules, on real processes.

**How it showed.** A sector of an old block file gave EIO. The node's own scan read it and the node exited, four starts in a row.

**Cause.** Only a wrong checksum counted as damage. Any failed call on the disk stopped the node.

**Fix.** In the folders that peers can supply, `RepairableFolder` gives zeros for what cannot be read. The checksum fails, and the usual repair follows.

**Not chosen.** Doing so for the whole disk. A passing error of shared storage would then destroy the voting keys of several members at once.
So a bad sector in the signing record, the annals or the evidence still stops the node.

**Tests.** `DiskTest.anUnreadableSectorAmongOldBlocksStopsNoNode` and `anUnreadableSectorInEveryFileThatPeersHaveIsRepaired`, which both failed without the fix.
