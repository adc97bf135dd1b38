# A look at the inbox took its messages away

**Found by** an independent trial by a model that followed the manual as a bank.

**How it showed.** After `message inbox`, the bank's own system never got a return's message. Any local user could read the command's files.

**Cause.** The command acknowledged whatever it listed.

**Fix.** It does so only with `--take`, `--follow`, `--accept` or `--reject`. A look still delays a message until its next repeat. The files are their owner's alone.

**Test.** `InboxReaderTest.aLookAcknowledgesNothingAndItsFilesArePrivate`.
