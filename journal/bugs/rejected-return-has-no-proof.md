# The proof of a rejected return did not verify

**Found by** a model-run test of messages between banks, and by a model that used 4.0.0 by its manual.

**How it showed.** `message send --proofs` wrote a file for an `RJCT AM09`, and `verify` refused it, if the return named its payment by `TxId` or place.

**Cause.** Such a return is rejected under the id that its payment gives. The file lacked the pointer from the id of its text.

**Fix.** The report names the pointer, Java and TypeScript put its receipt in the file, and `verify` follows it. A pointer alone never passes for a rejection.

**Not chosen.** Accepting the sealed cancel under any id. That would not show that the return can never be paid.

**Cost.** 4.0.0 cannot check such a file.

**Test.** `SdkMessagesTest.theProofOfARejectedReturnPassesHoweverItNamesItsPaymentAndOnlyWithItsPointer`, and TypeScript's live test.
