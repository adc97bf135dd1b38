# The clients showed a paid id as a bare rejection

**Found by** an independent trial by a model that followed the manual as a bank.

**How it showed.** A resend with one small change was `RJCT AM05` in the commands, the SDK and TypeScript. The bank refunded 100.00 that had been paid, and a return of 30.00 cost 60.00.

**Cause.** They kept only the first `AddtlInf`, and the warning is the second.

**Fix.** Any status that names what has paid is `PDNG` with the code `ALREADY_PAID` and that place. The SDK does not resend it. It costs nothing.

**Test.** `SentTest.whatHasPaidIsNoRejectionAndIsNotSentAgain` and `statuses.test.ts`.
