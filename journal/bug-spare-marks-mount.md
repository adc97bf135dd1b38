# A bare mount point still becomes a `folder` store

**Found by** a model-run test of the fixes to storage and the operator's tools.

**How it showed.** With a mount that is not in `/etc/fstab`, in two ways. A spare that was added while the disk was not mounted marked the bare mount point, and the writer then cleared its `backup.problem` and wrote its backups to the disk beneath. And a gateway of 2.0.0 that had once used `data-backups` marked the bare mount point at its first start after the upgrade.

**Cause.** `StoreMount.isMounted` accepts any marker, whoever made it, and a new spare has no note of the store. `BackupSettings.hasUnnotedStore` is false whenever `data-backups` exists, however old.

**Fix.** None: it is open. A random id in the marker and in the note would let the writer tell the two folders apart.

**Test.** `KnownStoreGapsTest.aBareMountPointStaysAnOutageWhenANewProcessSharesIt`. For the upgrade, none yet.
