# A pacs.028 said `ACSC` for a payee that got nothing

**Found by** an independent test of a bank's daily use.

**How it showed.** A payment had gone to B02, and its correction for a customer of B03 was refused under the same UETR. A request that quoted the correction's `CdtrAgt` and `CdtrAcct` got `ACSC`.

**Cause.** `StatusSearch` compared the debtor and the amount, but not the creditor.

**Fix.** A creditor that is known to be at another bank, or to have another account than was credited, gives `PDNG`, `conflicting_identifiers`. Another bank is no conflict if the request names the payee's bank, which may pass the payment on.

**Cost.** If the payee's verdict named another account, a request that quotes the first account is pending too. A resend, or a request without that account, gets the status.

**Test.** `SharedFateApiTest.aRequestThatQuotesAnotherCreditorGetsNoFinalStatus`.
