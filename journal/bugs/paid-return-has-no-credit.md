# A copy of a paid return was told that it had no credit

**Found by** an independent trial by a model that followed the manual as a bank. A review of the design found it too.

**How it showed.** A resend that had lost `OrgnlUETR` was `RJCT NOOR`, and paid again under a new `RtrId`. Trying every pair of changes showed the same with `AM09`, `AM10` and `AM05`, and that a copy which had lost its `RtrId` and had a new `MsgId` paid twice.

**Cause.** A name that found nothing counted as proof of no credit, and a rejection used up only the id of its own text.

**Fix.** [The design](../returns-and-their-copies.md) has the rule and its cost.

**Test.** `ReturnCopiesApiTest.noCopyOfAPaidReturnIsRejectedOrPaid`.
