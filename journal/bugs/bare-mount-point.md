# A new or upgraded data folder took a bare mount point for its store

**Found by** a model-run test of the fixes to storage.

**How it showed.** A node that started while its `folder` store was not mounted marked the mount point and uploaded there. After an upgrade it then refused the real store. No block was lost.

**Cause.** The marker was required only if the data folder had a note of the store.

**Fix.** An unmarked folder passes for a new store only if nothing speaks against that (`StoreMount`). A second note lies beside the data folder and outlives it. An upgraded node's catalogue, or
an upgraded gateway's last backup, shows that the store must have objects. On a new machine, `/etc/fstab` shows that a file system is missing. An unmarked folder that has objects is a store of 2.0.0, and gets its marker.

**Test.** `UnmountedStoreTest`, `StoreMountTest`, `AutomaticBackupsTest.anUpgradedFolderKnowsThatItsBackupsAreInAStoreOfItsOwn`.

**Cost.** A node that has stored segments and is given another, empty folder needs the marker created there.

**Left.** On a machine that has never used the store and mounts it without `/etc/fstab`, a bare mount point is the same as the empty folder that the manual has always accepted for a new store.
Requiring the marker of every new store would close that, and would break every set-up that follows the manual of 2.0.0. A folder inside the mount is safe there too.
