# The SDK's bulk form debited an account that nobody had named

**Found by** a model-run test of the gateways and clients.

**How it showed.** B01's gateway got the bytes of a transfer from B03-44, and B01-44 lost 500.00.

**Cause.** A packed operation has only its account's number, and the bytes did not say whose they were.

**Fix.** `OperationsBuilder.packed` puts the bank in front, and the gateway compares it. `bytes` gives a batch's form. A new type would have been plainer, but would have broken every program that uses the bulk form.

**Cost.** Three more copies of a call's bytes. Not measured.

**Test.** `TrueTermsTest.operationsThatWerePackedForAnotherBankAreNotSubmitted`.
