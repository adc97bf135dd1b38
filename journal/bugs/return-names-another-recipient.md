# A return that named another recipient was paid

**Found by** a model that used 4.0.0 by its manual.

**How it showed.** A pacs.004 named B01-2 by its IBAN, and was paid to B01-1, which had made the payment that it quoted.

**Cause.** Only the ledger's spelling in `RtrChain/CdtrAcct` was compared, and null passed for a match. Likewise an agent with only a name passed for none, in a return and as a recall's `Assgnr`.

**Fix.** `ReturnParties` compares every place where a return names its recipient, through the directory, and also the account that it debits and the original amount. Another account or bank is rejected. One that cannot be read is `PDNG` with its cause. The id is looked up first, so a paid return stays `ACSC` after a reload.

**Not chosen.** Refusing every account that the directory lacks. For an offer each bank finds only its own customer, so the payee's directory need have none of the payer's, and the public Fedwire and FedNow returns, which repeat that account, could never be paid. So an unlisted account is refused if the payment was made unasked, and is compared with the offer's if it was offered. The index of credits keeps a digest of that. A gateway that never had the offer, or has lost that index, cannot compare, which stays open. A digest on the ledger would serve every gateway, but let nodes test guesses at customers' accounts. The money goes to the account that paid in either case.

**Cost.** One more read of the feed for a return with an unlisted recipient, and one more row in the index for each offer that is paid.

**Test.** `ConsentApiTest.aReturnThatNamesAnotherRecipientInAnyWayIsNotPaid`.
