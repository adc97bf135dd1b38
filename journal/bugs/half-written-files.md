# A new file could be left empty under its final name

**Found by** reading, during a model-run test of full disks, after an empty key file had blocked a key rotation.

**Cause.** `DurableFiles.write` created the file and then filled it. A kill or a full disk in between left an empty key, token
or settings file, which a second try refused to replace.

**Fix.** `write` and `replace` share one routine: write `NAME.new`, sync, rename, sync the folder. A draft is removed after a
failure and before the next try, so it never lends its permissions to a secret.

**Test.** `DurableFilesTest`. **Cost.** One rename for each new file.
