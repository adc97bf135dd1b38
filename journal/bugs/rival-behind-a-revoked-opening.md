# A bank could not pay after a change of keys during a takeover

**Found by** seed 61101530 of the plot `faults`, on 17b957e1.

**How it showed.** Both of a bank's gateways stayed `OPENING` with `chain_stuck`, while the ledger served the other bank.

**Cause.** Several openings for one place waited in the members' pools during a stall, and only the first was indexed by its place. Its key was then
revoked, and it was dropped. The others stayed in the pool with no place, and each resend of them was ignored as known.

**Fix.** After such a removal, the batches that are left take the places that have come free. With that alone the seed's bank writes 0.16 s after the revocation.

**Test.** `BatchPoolTest.aRivalTakesThePlaceOfABatchWhoseKeyIsRevoked`.
