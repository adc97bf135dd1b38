# A return that gained or lost its `RtrId` paid again

**Found by** looking for the mistake of the pacs.008 elsewhere.

**How it showed.** A part was returned twice under one `MsgId`, once with a `RtrId` and once without.

**Cause.** The two had different ids, and only returns with no `RtrId` were compared.

**Fix.** A return leaves names as a payment does. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `SealsApiTest`.
