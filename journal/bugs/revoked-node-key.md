# A revoked node key could read from a starting node

**Found by.** The manual admitted it.

**How it showed.** Until a node had loaded its state, it accepted the keys of `roster.json` or of the genesis. A file with a false height kept it on those for ever.

**Cause.** The node did not keep what it had seen.

**Fix.** It keeps the newest executed roster and the revoked node keys in `data/pinned`, and starts from those. The file counts only while the node is behind it, never for a revoked key, and not past the first block made since the start.

**Test.** `PinningTest`.

**Cost.** One synced write on the execution loop for each change of the roster.

**Two gaps,** from a later model-run review, by reading.

- A folder of an earlier release has no such file, and nor has a restored one. So its first start took the founding keys until the state was loaded, which the quiet start could put off by 12 s.
  A node that has data and no readable file now serves no blocks or snapshots until it has loaded, and loads at once. It writes the file then, also if the roster is still the founding one.
  It still exchanges certificates and handovers, which it may need in order to load.
- A fetched snapshot was on offer before its roster counted, also after a crash in between. The roster is now kept first.

So whatever a node serves, the keys that it accepts are at least as new. `PinningTest` has both cases, and each failed with its fix taken out. `SnapshotSupplyTest.nodesThatDoNotKnowWhoMayReadServeNothing` failed without the refusal.
`UnknownPeersTest` asks a whole node over its sockets. No test dials a starting process with a revoked key. The cost is that the first start after an upgrade is not quiet.
