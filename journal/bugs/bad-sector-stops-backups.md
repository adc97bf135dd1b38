# After a bad sector was repaired, its node could not be backed up

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** The node fetched the blocks again and was healthy. `node backup` kept failing with just `Input/output error`.

**Cause.** The file stays in the log until it is pruned, and the backup copied it whole. Afterwards it would have copied the file that was set aside.

**Fix.** Files of the block log, and after a second test of the handovers too, are copied with zeros for what cannot be read, and the backup's check judges the result. Files that were set aside are left out. Any other failed copy names its file.

**Test.** `ReadableSectorsTest`, of the new copy alone, since a test cannot give a real file a bad sector. The finder's script shows the whole.
