# A queued payment was paid from an account that its token may not use

**Found by** two independent tests, of messages and of tokens' limits. No release had the bug.

**How it showed.** The directory gave a debtor's IBAN another account while its payment waited. The payment then debited that account, whatever its token allowed. If nothing else waited on that account, it was offered for ever and never signed.

**Cause.** The token and the funds were checked for the account of the day of queueing, and the transfer took the account of the day of paying.

**Cure.** Such a payment is not offered, and the list says `account_moved`. Paying from the old account would go on by itself, but that account may be another customer's by then.

**Still open.** A bank would expect the payment to follow its debtor where the token allows that. The row would need the token's accounts, and a new place among those that wait for funds.

**Test.** `MovedAccountApiTest`, whose second case is expected to fail.
