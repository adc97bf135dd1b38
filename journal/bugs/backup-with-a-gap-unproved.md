# `check-backup` and `restore` accepted made-up blocks below a gap

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A backup's first blocks were another ledger's, with no certificates, and the next block was missing. The restored node exported 900,000.00 for a true 5,000.00.

**Cause.** The check verified the newest certificate of each unbroken stretch, and so nothing if the stretch had none.

**Fix.** The check names the blocks of each stretch that follow from no certificate, and a restore writes the block log anew without them.

**A fix that failed.** The first refused such a backup. A model-run test of the operator's tools then showed that a follower which is catching up has such blocks at its end, so sound backups of 4.0.0 were refused.

**Cost.** That restore needs room for the block log twice.

**Tests.** `RestoreCommandsTest.aMadeUpBlockBelowAGapIsNotRestored` and `aNodeThatWasCatchingUp…`. The second failed under the first fix.
