# `restart cancel` and `restart finish` counted a replaced governance key

**Found by** a model-run test of the latest fixes, by reading, and then shown on real processes.

**How it showed.** A bank had replaced its key in blocks that were lost, and the others' nodes had noted that. A refusal under the old key alone helped to free a bank that had signed, and an approval under it completed a restart.

**Cause.** Only `sign` held signatures to [the latest keys that the bank has seen](replaced-key-signs-restart.md).

**Fix.** All three do. A bank refuses under every key that it keeps, and a vote is stored with its roster's place in the ledger, so `cancel` can tell which keys are later. `finish` passes over keys from after the restart, and takes a restart that its own node has already followed.

**Tests.** `LostRostersTest.aRefusalUnderAReplacedKeyFreesNobody` and `anApprovalUnderAReplacedKeyFinishesNothing`. Both failed without the fix.

**Cost.** A bank that replaces its key after it has refused must refuse again.
