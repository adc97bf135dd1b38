# A bare mount point still becomes a `folder` store

**Found by** a model-run test of the fixes to storage and the operator's tools.

**How it showed.** With a mount that is not in `/etc/fstab`, in two ways. A spare that was added while the disk was not mounted marked the bare mount point, and the writer then cleared its `backup.problem` and wrote its backups to the disk beneath. And a gateway of 2.0.0 that had once used `data-backups` marked the bare mount point at its first start after the upgrade.

**Cause.** `StoreMount.isMounted` accepted any marker, whoever made it, and a new spare had no note of the store. `BackupSettings.hasUnnotedStore` was false whenever `data-backups` existed, however old.

**Fix.** Each process has a marker of its own, and believes only that or the operator's. One shared marker with an id in it was dropped, since two processes could make it at once. `add-spare` hands on the writer's notes. The default place counts only if it has the last backup's pieces. A process with no past still cannot tell a new store from a bare mount point, but it misleads no other, and reports an outage when the disk hides what it wrote.

**Test.** `UnmountedStoreTest.alsoOnceANewProcessHasTakenItForAStore` and `AutomaticBackupsTest.soDoesOneThatOnceUsedTheDefaultPlace`.
