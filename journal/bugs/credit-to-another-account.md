# The cursor said `credit` for an account that nobody had accepted

**Found by** reading. The inbox said `paid_to_another_account`, but only at a gateway that still had the offer in memory. It gave a plain `ACSC` for an offer that was rejected and paid all the same.

**Cause.** A `ref` covers the payer, the id, the seal and the amount. The payee chooses the account later, and the record had no fact of that.

**Cure.** An offer's text has its account. A verdict is a fact of its own only if it rejects or takes another account, so the usual payment costs nine more bytes and no more notes. Noting every verdict would have doubled the facts.
An acceptance that names an account leaves only once that fact is written, or else each kill would turn honest credits into `investigate`. A credit whose account is not known to be accepted waits 2 s like one with no text, and is told again if a late verdict changes it.

**A wrong guess.** The first test cheated with a JSON transfer, whose reference has room only for a short seal. The record gave that a row of its own, as `credit_account`, and left the offer's row pending for good. That row now ends as `investigate`.

**Another amount** gives another `ref`. The offer is rejected, and the credit stays at `await_message`, since it cannot be told from one whose text is lost.

**What is left.** The inbox looks nothing up for a credit, so after a restart it gives the `account` and no reason. The manual has its reader compare that.

**Tests.** `RecordApiTest.whatIsPaidOtherwiseThanItWasAcceptedIsNoCredit`, the two tests after it, and `PaymentRecordTest.aVerdictThatComesLateHasItsCreditToldAgain`.
