# A `folder` store that was not mounted passed for an empty one

**Found by** reading, during a model-run test of storage.

**Cause.** The store asked only whether its folder existed, and a mount point does. Every old segment then counted as lost, and
new ones went to the disk beneath, where the next mount hid them.

**Fix.** The first write leaves `meridian-store` in the store and `store-folder` in the data folder. From then on a store without
that file is an outage. This holds for nodes and gateways. A new data folder cannot tell a bare mount point from a new disk, since nothing differs.
If the mount comes later, the node finds its segments missing, and fetches them again.

**Test.** `UnmountedStoreTest`. **Cost.** After a store is really lost, an operator must create that file. The alarm says so.
