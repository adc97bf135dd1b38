# `queue cancel` printed `RJCT` for a payment whose copy had paid

**Found by** an independent test of the rule for copies.

**How it showed.** A payment and its copy with no UETR both waited, and one was paid. A cancel of the other printed `RJCT`, on which a bank refunds.

**Cause.** A cancel speaks of one id, and the command gave its outcome the word for a payment.

**Fix.** It prints `cancelled` or `applied`, and its help says to send the payment again before a refund.

**Test.** `SdkMessagesTest.theQueuesCancelSpeaksOfAnIdAndRejectsNoPayment`.
