# The inbox never told of some credits

**Found by** three independent tests, of the clients, of the limits and of a record of calls.

**How it showed.** An offer that `/v1/pacs.008` had paid got no `ACSC` after a restart, or while the system was behind with its acknowledgements. Nor did a paid correction, if the gateway still had the earlier text on offer.

**Cause.** `PayeeHub.tell` chose by the offers in memory, and `StoredCredits` chose again by the seal. The mark then passed what either had left out.

**Cure.** `Fate.isOwedCredit` and the mark decide, for every telling. A retelling takes the index's own rows. [The decision](../what-the-inbox-owes.md) has the options and the cost.

**Test.** `EveryCreditTest` crosses three ways of paying with six kinds of trouble. `SafeLettersApiTest` has the correction, and the field `unasked`.
