# A restore made a pruning node an archive for good

**Found by** a model-run test of storage: a node set to `prune` was restored from an archive's backup, and began to pledge.

**Cause.** A restore copied every file but a short list, and the marker `archive` was not on it.

**Fix.** A backup names its node. Of the files at the top of the folder, another node gets only the format, ledger and heap labels. A watcher ignores the marker.

**Test.** `RestoreCommandsTest`. **Cost.** `backup.txt` has version 2.
