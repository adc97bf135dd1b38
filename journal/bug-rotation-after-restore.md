# A restore followed by `rotate-node-key` costs an archive its stored segments

**Found by** a model-run test of the fixes to storage and the operator's tools.

**How it showed.** An archive was restored from its own older backup, and its key was replaced before it started. It counted none of the segments that it had stored after the backup. They stay in the store, but it must fetch their blocks from peers again. Blocks are lost only if no peer has them.

**Cause.** `StoredCatalogue.signedIn` accepts only the present identity key. By reading, `write` then replaces the page that it could not verify.

**Fix.** None: it is open. An archive that has started and read its list before its key is replaced avoids it.

**Test.** `KnownStoreGapsTest.aRestoredArchiveKeepsItsSegmentsWhenItsKeyIsReplaced`, which changes the key of the storage alone, without the command.
