# Before the switch, a copy of a retry paid again

**Found by** reading the rule for copies.

**How it showed.** A pacs.008 was declined, and paid under a new UETR. A copy with neither UETR nor `TxId` paid too.

**Cause.** The cancels that hold the lesser names pointed to the declined attempt, and an id is used once.

**Fix.** A name that points to an unpaid transfer may hide a paid one, so the copy is `PDNG`, `possible_duplicate`.

**Not chosen.** A row of pointers. A bulk of 10,000 declined transactions with one name would be a row that no call could walk.

**Cost.** Such a copy is held even if no retry has paid, until it has a `MsgId` and a `TxId` of its own.

**Test.** `CopiesTest.aCopyOfTheRetryOfADeclinedPaymentPaysOnce`, `ShortSealsApiTest`.
