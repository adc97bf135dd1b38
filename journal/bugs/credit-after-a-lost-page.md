# After a lost page, a return's credit came before its message

**How it showed.** A system polled with `limit=1` and lost the page with a pacs.004. It then got the pacs.002 first.

**Cause.** The credit was due at the same instant as the message's repeat, and the one that had arrived first won.

**Cure.** The credit waits until its message is acknowledged or has been handed out twice.

**Test.** `VerdictsApiTest`.
