# A full disk left paid credits with no message

**Found by** filling each gateway's disk in turn at 200 orders a second. Thirteen credits stayed at `await_message` for good.

**Cause.** A page of the inbox waited for its texts to be written, but went out just the same if the write failed. The bank accepted those offers, and the process ended with their texts in memory.

**Cure.** Such a poll fails, so the offer is handed out later or by the twin. A payer's answer still goes out, since a resend brings its text back.

**What is left.** A page waits only 500 ms for a disk that hangs, so that it does not stop payments.

**Test.** `PaymentRecordTest.anOfferIsNotHandedOutWhileItsTextCannotBeStored`.
