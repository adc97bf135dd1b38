# A damaged index was rebuilt from the whole chain, beside a sound backup

**Found by** a model-run test of disks.

**How it showed.** With bits flipped in its table files, a gateway took 18 to 29 MB from the nodes for 300,000 ids that its backup had.

**Cause.** A backup was restored only if RocksDB failed to open, which reads no data block. Later damage emptied the index.

**Fix.** One class, `IndexFolder`, finds an index at a start and after damage. The bank's chain waits for it, and goes on from its marker. Stopping the bank so that it is opened again was not chosen: an SDK program has nobody to do that, and a process with one bank would exit. A backup is tried twice at most in one life. A chain that the ledger does not have is no damage, and still comes from the ledger.

**Beside it.** Reading the same code showed three more.

- A table file that was spoilt before its first backup was stored, and took the place of the last sound backup. Each new file's checksums are now verified, which reads it once more.
- One failed sync counted as damage, and deleted the index. Now only a failed read does.
- `usedAmong` said "unused" of every id if it was the call that met the damage. It now waits for the repair.

**Test.** `AutomaticBackupsTest.damageThatShowsLater…` and the next, `UnreadableIndexTest`, `GatewayLivesTest.theQuestionThatMeetsTheDamage…`. The simulator's index now comes back from half its chain.
