# A recall was `delivered` to a bank that never got it

**Found by** a model-run test of messages.

**How it showed.** After a row of the directory was corrected, the same recall got `delivered` with the new bank's name, and nothing was sent.

**Cause.** The sender knew a message by its `ref`, which covers sender and content but not the receiver.

**Fix.** It knows it by receiver and `ref`. The `ref` itself is unchanged, so the files and letters of 4.0.0 still fit.

**Test.** `MessageLifeTest.theSameRecallToAnotherBankIsAnotherMessage`.
