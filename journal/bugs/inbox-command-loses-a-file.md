# `message inbox` could lose a message that it had acknowledged

**Found by** a model-run test of the clients, by reading.

**Cause.** It wrote a repeat by truncating the stored file, so a kill or a full disk then left half of a message. It also never synced the folder, so a power loss could take a new file's name after the gateway had been told to forget it.

**Fix.** Each file is written aside, synced and renamed, and the folder is synced.

**Cost.** Two more syncs for each message.

**Test.** `InboxReaderTest`, for the truncation. No test cuts the power.
