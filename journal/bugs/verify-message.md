# `verify-message` passed a payment to another account

**Found by** a model-run test of the clients.

**How it showed.** A payer misspelled the creditor's agent, paid its own account, and the check exited 0 although the
IBAN was listed.

**Cause.** It compared only accounts that a gateway could have mapped, and an unknown agent maps nothing. So the sender
chose what was compared.

**Fix.** Each identifier of an agent or account is looked up by itself, and none may stand for another bank or account
than the receipt's.

It also took banks' names from `roster.json`, which nothing proves, and refused every message once the directory named a bank
that this file lacked. It now knows the founders and the names that the receipt proves. Passing over the rows of other banks
would have brought the first bug back, so they count as banks that the receipt does not name.

**Test.** `TranslatorTest`.

**Cost.** None.
