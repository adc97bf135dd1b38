# A return's `original_id` was only its sender's word

**Found by** reading the manual, which admitted it.

**How it showed.** A bank could have the inbox say that its transfer returned any payment, such as one to a third bank.

**Cause.** The id came in the letter, and no seal or lookup covered it.

**Fix.** `ReturnedPayments` reads the receipt of that id before the return is listed. The field stays only if this bank paid the sender at least as much, from the credited account.

**Not chosen.** Holding the message back until the check succeeds. An old block that no node serves would then lose it, so after three tries it is listed without the field.

**Cost.** A lookup and a receipt for each return, before its sender hears that it is in the inbox.

**Test.** `ReturnedPaymentsTest`.
