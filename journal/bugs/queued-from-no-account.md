# A queued payment from an account that does not exist waited for funds

**Cause.** The writer took an account with no state for one with no money, and likewise a closed one.

**Cure.** Such an account has no bound, so the payment is offered once it is due and the ledger declines it, as it does an instant one. A rejection by the gateway would have spared the offer, but needed a reason of its own and would rest on an older proof. An account that is opened before the due date still pays.

**Test.** `QueueTest.oneFromAnAccountThatDoesNotExistIsRejected`.

**What that cure broke.** The account kept its lack of a bound until the next proof. If the bank opened it while the offer was out, the ledger declined the payment for lack of funds.
So an opening counts as a debit of everything until a proof has it. The test is `QueueTest.oneWhoseAccountIsOpenedAfterTheOfferWaitsForFunds`.
