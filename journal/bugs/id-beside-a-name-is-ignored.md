# A return went to another customer

**Found by** an independent trial by a model that followed the manual as a bank.

**How it showed.** It gave its payment's id as `OrgnlClrSysRef` beside `OrgnlMsgId`, and was paid back for another payment of that bulk.

**Cause.** Beside any other name, that element was taken for the sender's own.

**Fix.** It is looked up, and must be the payment's if it is of the ledger's kind or the bank knows it. A place beside a UETR that finds nothing is looked up too, and so is the account of the return's own debtor. One random reference in 64 looks like an id of the ledger's, and holds its return until it is left out.

**Test.** `ReturnCopiesApiTest.anIdBesideOtherNamesIsCompared`.
