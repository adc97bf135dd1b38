# A payment with a short seal was lost to its payee after the switch

**Found by** a model-run test that paused a gateway across the switch, and by reading.

**How it showed.** The payer heard `ACSC`, and the payee `RJCT`. Once that was undone, a gateway that lacked the offer still told of no such credit from a minute after the switch, and from 10 s after it if the deadline was far.

**Cause.** The feed counts a short seal for a minute, and only with the near deadline of a lease. Nothing kept a gateway from writing one later.

**Fix.** An acceptance of a short ref always takes a lease, and ends by that minute, so the ledger declines a later transfer. After it the payee's gateway rejects the offer. A payer whose knowledge of the rules is a minute older than an offer's deadline, or than the stamp of a payment that it does not offer, first brings that up to date. A return has no deadline, so its credit is told once its message has shown the seal.

**Cost.** An offer from before the switch that has no verdict a minute after it is `RJCT AB05`, though its limit is longer. Before the switch, an offer with such a limit costs one more read. A payment that is not offered, and is under way from before the switch until over a minute after it, counts as a plain transfer at its payee, and `verify` refuses its seal if that has a name.

**Test.** `RefsTest`.
