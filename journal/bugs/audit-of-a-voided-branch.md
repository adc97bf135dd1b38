# `audit` called a voided branch sound

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** In a folder where `verify` refused a voided receipt, `audit` passed the backup with that block.

**Cause.** It took its epochs from the audited data alone.

**Fix.** It also reads `restarts.json`, as `verify` does. `restore` still takes such a backup, since the node then leaves the branch.

**Test.** `LostRostersTest.verifyRefusesAVoidedReceipt…`, whose last step failed before.
