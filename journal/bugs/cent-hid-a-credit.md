# A third bank's cent hid a credit

**Found by** two model-run tests of messages, independently.

**How it showed.** A bank paid the payee a cent under an offer's UETR. The offer was accepted and paid, and the payee's gateways restarted before the `ACSC` was acknowledged. Neither ever told of it.

**Cause.** A credit that fitted no open offer was passed over if any bank had an offer or a credit of another amount under its id. That was meant to keep a false `ACSC` away from a system that goes by the UETR.

**Fix.** Only its own payer's open offer hides a credit. A system must go by the `ref` in any case, since a gateway that never had the offer knows no better.

**Test.** `MessageLifeTest.aThirdBanksCentUnderItsIdHidesNoCredit`.
