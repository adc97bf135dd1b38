# A proof was silent on what had been added to its message

**Found by** a model-run test of proofs.

**How it showed.** With a false total in its header, or a second transaction inside an unknown element, a true proof got the same words from `verify`.

**Cause.** The seal covers neither, and the reader skips unknown elements.

**Fix.** `verify` refuses false totals of a paid message, an unknown element beside the transaction, and a second transaction anywhere outside the seal. It first only printed a caveat below `ACSC`. A payer can send such a message too, so the SDK and the commands leave those parts out of the proofs that they make.

**Cost.** A proof of such a message from 4.0.0 or from TypeScript is refused until that part is deleted from it, as the refusal says. No message that fits its schema has one, but for false totals in a resend. 4.0.0 wrote true proofs with those, so beside a short seal they keep their caveat. `SplmtryData` beside the transaction does fit, so it keeps its caveat.

**Test.** `SdkMessagesTest.aProofIsRefusedIfItsMessageHasGainedWhatTheSealDoesNotCover`, and the test after it.
