# `rotate-key` revoked the key that a gateway still used

**Found by** a model-run test of the operator's tools.

**How it showed.** A gateway's `payment_key` named a copy of the key. The gateway reloaded its unchanged file, the command revoked that key and exited 0, and the bank's payments were refused.

**Cause.** Any 200 from the reload passed for proof that the gateway had the new key.

**Fix.** Before anything changes, the command checks that each gateway of the bank is on this host and reads the very file that will be replaced. Otherwise it refuses, and names `--keep-old`. That covers a gateway that is down too, which an answer from the reload would not.

**Test.** `RunAgainTest.aRotationRevokesNoKeyThatAGatewayReadsFromAnotherFile`.
