# A lost identity key could not be replaced

**Found by** a model-run test of the operator's tools.

**How it showed.** With `identity.key` missing or empty, `rotate-node-key` put the new key in force and then failed, at every run. The node could not start.

**Cause.** The trial of the new key began by reading and copying the old one.

**Fix.** With no key to go back to, the new one is adopted outright. A damaged file is kept as `identity.key.damaged`. The roster gives the public key to note as the former one.

**Test.** `TroubledChangesTest.aKeyThatIsLostOrDamagedIsReplaced`.

**Cost.** None.
