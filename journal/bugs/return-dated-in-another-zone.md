# A return with no `RtrId` was paid twice when its date gained a zone

**How it showed.** A return with no `RtrId` came again under a new `MsgId`, with `2027-01-10Z` for `2027-01-10`. Both were paid, though a payment has only one such return of each amount and date.

**Cause.** A claim holds a hash of the date as it was spelled.

**Cure.** A return compares each claim with the hashes of its day in every zone. It still writes the hash of its own spelling. Writing that of the bare day would be simpler, but would miss the claims of 5.0.0, and 5.0.0 would then pay a copy that is spelled exactly as its original.

**Test.** `RewrittenResendsApiTest`.
