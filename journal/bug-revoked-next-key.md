# A rotation put a revoked key back in force

**Found by** a model-run test of the operator's tools, by reading.

**How it showed.** A rotation was interrupted after its act, and the new key was revoked. The next rotation found it in its `.next` file, and added it again.

**Cause.** Nothing tells a key that was never added from one that was revoked.

**Fix.** `bank revoke-key` deletes a `.next` file that holds the key.

**Test.** `RunAgainTest.aRotationDoesNotBringBackAKeyThatWasRevokedAfterAnInterruptedOne`.
