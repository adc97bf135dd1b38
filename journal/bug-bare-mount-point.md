# A new or upgraded data folder takes a bare mount point for its store

**Found by.** A model-run test of the fixes to storage. It is open, and has no test yet.

**How it showed.** A node that started while its `folder` store was not mounted marked the mount point and uploaded there. After an upgrade it then refused the real store. No block was lost.

**Cause.** The marker is required only if the data folder has a note of the store.
