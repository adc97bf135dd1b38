# `audit` wrote to the backup that it read

**Found by** a model-run test of storage. With the store unmounted, one audit left the backup unusable for good.

**Cause.** The audit opened the folder with a node's own code, which starts a segment in each log and notes damage in the catalogue.

**Fix.** `UnchangedFolder` opens the files only for reading, and sends every change to a temporary folder. The audit and the backups' check both use it,
in place of the check's mirror of symbolic links, which relied on knowing which files a node writes to.

**Test.** `RestoreCommandsTest`. An older test had counted the files that an audit left behind. **Cost.** The newest file of each log is copied.
