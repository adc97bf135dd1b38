# `check-backup` and `restore` accepted made-up blocks below a gap

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A backup's first blocks were another ledger's, with no certificates, and the next block was missing. The restored node exported 900,000.00 for a true 5,000.00.

**Cause.** The check verified the newest certificate of each unbroken stretch, and so nothing if the stretch had none.

**Fix.** The last block of each stretch must follow from a certificate.

**Cost.** An honest node whose log has a gap just after a block with no certificate of its own may not be backed up until it has filled the gap, and an earlier backup of such a log is refused.

**Test.** `RestoreCommandsTest.aMadeUpBlockBelowAGapMakesABackupUnsound`, which failed before.
