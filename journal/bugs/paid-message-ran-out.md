# A paid message was given up after seven days

**Found by** [a review of the limits](../refuting-the-limits.md).

**How it showed.** Both banks stopped keeping the message of a paid return or pacs.009 that nobody had acknowledged in a week. Its sender had heard `ACSC`, so no resend came.

**Cause.** One life served recalls and paid messages alike. It was meant to bound the disk, which the courier's rooms already do.

**Cure.** After seven days each gateway raises the alert and leaves a copy for the operator, and goes on. The sender then also says where the transfer is with each repeat, since the receiver may have forgotten so old a credit.

**Cost.** A bank that never acknowledges is at last sent no more returns or pacs.009.

**Test.** `MessageLifeTest.aPaidMessageOnlyRaisesTheAlertThenAndStillOutlivesEitherDisk`. A case of `MessageHorizonTest` asserted that such a message does not come, and now asserts that it does.
