# A rotation put a revoked key back in force

**Found by** a model-run test of the operator's tools, by reading.

**How it showed.** A rotation was interrupted after its act, and the new key was revoked. The next rotation found it in its `.next` file, and added it again.

**Cause.** Nothing tells a key that was never added from one that was revoked.

**Failed attempt.** `bank revoke-key` deleted a `.next` file that held the key. That missed `propose revoke-key`, which another bank may run.

**Fix.** A rotation uses a payment, gateway or treasury key from a `.next` file only if it is in force. Otherwise it makes a new one, once it has seen the ledger advance.

**Cost.** Such a run takes 2 s longer, and fails while the ledger stands.

**Test.** `RunAgainTest.aRotationDoesNotBringBackAKeyThatWasRevokedAfterAnInterruptedOne`.
