# One flipped bit in a gateway's evidence kept its bank closed

**Found by** a model-run reading of the manual, which admitted it.

**How it showed.** The bank did not open, with `damaged_evidence`.

**Cause.** Evidence cannot be rebuilt and may hold a halt, and there was one copy of it.

**Fix.** Each file has a copy beside it, and either mends the other, since their name is their hash. The copy counts only while the file exists, so deleting a file works as before. If both are damaged the bank still stays closed: nothing then tells a halt from a harmless proof.

**Test.** `RocksStoreTest.damagedEvidenceIsMendedFromItsCopy`.
