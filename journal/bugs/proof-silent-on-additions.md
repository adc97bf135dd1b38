# A proof was silent on what had been added to its message

**Found by** a model-run test of proofs.

**How it showed.** With a false total in its header, or a second transaction inside an unknown element, a true proof got the same words from `verify`.

**Cause.** The seal covers neither, and the reader skips unknown elements.

**Fix.** `verify` names both among what the file does not prove. It does not refuse them, since a true resend can have either.

**Test.** `SdkMessagesTest.aProofSaysWhatWasAddedToItsMessageOutsideTheSeal`.
