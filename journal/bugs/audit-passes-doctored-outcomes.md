# `audit` and `node restore` accepted a history with doctored outcomes

**Found by** a model-run test of the core and the operator's tools, on real processes.

**How it showed.** Two outcome bytes of a backup were swapped, and the checksum was made anew. `audit` called it sound, and a node that was
restored from it exported a paid transfer as declined.

**Cause.** The audit compared only each block's commit, and the check of a backup only the checksums of older blocks. The outcomes lie beside the commit.

**Fix.** Both now make the checks that a node makes of a peer's old blocks: `StoredBlock.withProvenResults` and `OneHistory`.

**Cost.** Each command on a node's backup now hashes every block in it, on one core. That was not timed.

**Tests.** `AuditTest.aStoredOutcomeThatIsNotTheCertifiedOneIsFound`, which failed without the fix, and `NodeBackupTest`.
