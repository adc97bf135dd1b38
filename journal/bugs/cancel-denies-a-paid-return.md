# A cancel certified that a paid return would never pay

**Found by** an independent trial by a model that followed the manual as a bank.

**How it showed.** A return by `TxId` was `PDNG` in an outage and paid afterwards. A cancel of the `StsId` of that answer said `cancelled`.

**Cause.** The answer named the id of its text, which a pointer uses up.

**Fix.** An answer names no id until the payment is known. [The design](../returns-and-their-copies.md) has the cost.

**Test.** `ReturnCopiesApiTest.anIdThatAnAnswerNamesIsTheOneThatPays`.
