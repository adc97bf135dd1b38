# A return was paid though not all that it quoted was its payment's

**Found by** a model-run test of returns, and by reading.

**How it showed.** A return with the right UETR was paid with another `MsgId` or creditor. At a gateway that lacked the offer, so was one with an unlisted recipient. For a payment from before the switch, any identifier passed. The money always went to the account that had paid.

**Cause.** What could not be compared was taken to agree.

**Fix.** A long seal has a check of the `MsgId`. The payee's gateway keeps the identifiers and parties of each offer that is paid. A party that neither the directory nor that offer bears out leaves the return `PDNG`. Beside a short seal, a `TxId` with its date and agent must find the payment.

**A slip.** An account was first the offer's if its number was. A model-run test named that number at another member id, in a verdict and in a return, and moved the wrong customer's money. The agent and the qualifiers now count, and the directory comes first. The same test found that a bank which is itself a party, as in `Cdtr/Agt`, was not read at all.

**A wrong choice.** Another `MsgId` was first excused by the other identifiers, because a public Fedwire sample misquotes it. That return is now held like any other, and pays once it is corrected. The payee keeps the `MsgId` of the copies that it was offered, so a true return passes.

**Not chosen.** Checks of the accounts in the seal. A node could test its guess at a customer.

**What has left no trace.** A short seal is a salted hash of the whole transaction, and a plain transfer has no identifiers at all. At a gateway without the offer, a true and a false `EndToEndId` then meet the same ledger. Both were first paid. Now both are `PDNG`, `identifiers_not_compared`, unless the identifiers gave the payment its id or its seal's name.

**Cost.** A true return of what 4.0.0 paid waits until its sender drops the `EndToEndId`, `InstrId` and `MsgId`, which most systems give. Two bytes in a seal, and a logged row for each paid offer. A return that quotes an unlisted account must go to the gateway that had the offer, or leave the account out. A loss of power can lose the latest of those rows.

**Test.** `ConsentApiTest.aReturnMayQuoteTheCreditorOfItsOfferOrTheAccountThatWasCreditedAndNoOther`, `SealsApiTest`, `ShortSealsApiTest`.
