# `verify` accepted a voided receipt again at a bank that had finished

**Found by** a model-run test of [the fix that gave `verify` the restarts](verify-beside-a-restart.md).

**How it showed.** Beside the genesis that a process's settings named, `verify` called a voided transfer applied. So it did in the bank's folder, after `finish` was run with the file of an earlier ceremony.

**Cause.** `restarts.json` went only to the bank's folder. And `finish` refused an old plan only while a later ceremony was under way.

**Fix.** The file goes beside every genesis, as `roster.json` does. `finish` refuses a plan if the bank's votes are of a ceremony after the next.

**Tests.** `LostRostersTest`: `verifyRefusesAVoidedReceiptWithTheGenesisOfABankThatHasFinished` and `anEarlierCeremonysFileLeavesTheLaterRestartOnRecord`.

**Cost.** None.
