# A resend replaced a good proof with a worse one

**Found by** an independent trial by a model that followed the manual as a bank.

**How it showed.** A respelled return is `ACSC` with no salt, and `message send --proofs` wrote that over the file that had one.

**Cause.** Only a file with a verdict was protected.

**Fix.** A file is replaced only by one that proves as much.

**Test.** `SdkMessagesTest.aRespelledResendKeepsTheProofThatHasASalt`.
