# `bank rotate-key` revokes the key that a running gateway uses

**Found by** a model-run test of the fixes to storage and the operator's tools.

**How it showed.** A rotation refused because a gateway read a copy of the payment key. The operator pointed the gateway's settings at the bank's own file and ran it again, without restarting the gateway. It exited with 0, and the bank's payments were refused with `key_not_in_force`.

**Cause.** `KeyRotation` checked the settings on disk, while the gateway reloads the file that it was started with. Nothing asked which key it then had.

**Fix.** `/v1/keys/reload` names the keys in use, and the command revokes nothing unless every running gateway names the new one.

**Test.** `RunAgainTest.aRotationRevokesNoKeyThatAGatewayStillReadsFromItsFormerFile`.
