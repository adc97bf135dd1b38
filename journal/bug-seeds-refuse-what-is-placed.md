# A simulated gateway refuses a transfer that is already on the ledger

**Found by** the seed search: seeds 5027 and 5503 of `faults` on 98a55315. It is open.

**How it showed.** `REFUSED_NEVER_APPLIES`, by the stricter check that no id is refused which was on the ledger before the call. In 5027 the bank has two gateways, the writer refuses, and members are killed and cut off just before.

**Cause.** Not traced, and not tried on real processes. A suspect is `Fitness.hasLookedToTheEnd`, which goes by the last certificate that this gateway has seen.

**Test.** `KnownSeedsTest.aSecondGatewayRefusesNoTransferThatIsOnTheLedger`, which runs 5027. It needs a scenario, since any change may shift the seed.
