# `bank rotate-key` revokes the key that a running gateway uses

**Found by** a model-run test of the fixes to storage and the operator's tools.

**How it showed.** A rotation refused because a gateway read a copy of the payment key. The operator pointed the gateway's settings at the bank's own file and ran it again, without restarting the gateway. It exited with 0, and the bank's payments were refused with `key_not_in_force`.

**Cause.** `KeyRotation` checks the settings on disk, while the gateway reloads the file that it was started with. Nothing asks which key it then has.

**Fix.** None: it is open. `/v1/keys/reload` could answer with its public keys, and the command revoke only if they are the new ones.

**Test.** `RunAgainTest.aRotationRevokesNoKeyThatAGatewayStillReadsFromItsFormerFile`.
