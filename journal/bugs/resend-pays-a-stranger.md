# A resend paid a stranger at another bank

**Found by** a model-run test of messages between banks.

**How it showed.** B01 offered a payment to B02, reloaded a directory that had the creditor at B03, and sent the same bytes again. B02 accepted for B02-7, and the money went to B03-7, in 8 of 8 payments.

**Cause.** A resend joined the open offer by its `ref`, which does not cover the payee. It took the bank from its own reading of the directory, and the number from the verdict.

**Fix.** The account now comes whole from the signed verdict. A resend joins only with the same payee, debited account and amount, and otherwise waits as `under_way`. The message of a paid pacs.009 or pacs.004 goes to the bank that the ledger's transfer paid, which had the same mistake.

**Not chosen.** Offering to the second bank too. Only one could be paid, but its rejection would cancel what the first had accepted.

**Test.** `ConsentApiTest.aResendAfterAChangeOfTheDirectoryPaysOnlyTheBankThatAccepted`.
