# With both its payment and its gateway key out of force, a bank's rotation failed

**Found by** a test of a restart ceremony from before both keys were replaced.

**How it showed.** `finish` said nothing of the keys. The gateway could not connect, and `bank rotate-key payment` ended with "no node proved an answer in time".

**Cause.** A rotation has the gateway reload before it revokes the old key, and a gateway reloads both keys or neither. Revoking both, as after a break-in, leads to the same state.

**Fix.** `finish` names each key that the plan's last roster lacks. `rotate-key` replaces the other of the two as well, if that is out of force and a gateway of the folder reads it. It always makes a new key, since the one in the file may have been revoked. If two keys are in force and the file has neither, it revokes the older to make room, with no reload.

**Not chosen.** Going back to the old keys, which may have been replaced because they were stolen.

**Test.** `LostRostersTest.oneRotationLetsABankPayAgainWhosePaymentAndGatewayKeysAreOfLostBlocks`.

**Cost.** None.
