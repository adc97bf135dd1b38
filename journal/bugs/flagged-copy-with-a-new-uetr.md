# A flagged copy with a new UETR paid again

**Found by** an independent test of a bank's daily use.

**How it showed.** Middleware drew a UETR for each attempt. Its resend had `PssblDplct` and the original's `TxId`, date and amount, and paid a second time.

**Cause.** Two transactions with UETRs were compared by those alone.

**Fix.** A flagged transaction also looks under its `TxId` among payments with a UETR, and any other looks for the mark that a flagged one leaves. Only the same day counts, since senders use a `TxId` again. The way out is to send it without the flag.
A flagged rejection does not hold an unflagged new try.

**Cost.** A payment with both a UETR and a `TxId` looks under one more name. The flagged resend of a new try that was lost is held behind the rejection of its first try.

**Tests.** `CopiesTest.aFlaggedCopyWithAnotherUetrPaysOnceUnlessItIsSentWithNoFlag` and `aNewTryOfAFlaggedRejectionPays`.
