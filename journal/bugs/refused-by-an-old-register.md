# A restarted gateway rejected sound offers with `DNOR`

**Found by** a model-run test of clients' records.

**How it showed.** Just after a restart, with a large register, 9 of 80 offers got a final, signed `RJCT DNOR`, though their agents were registered.

**Cause.** An offer that seemed misrouted was refused after 1.5 s by the clock, and until a node had proven the register the gateway had the genesis's.

**Fix.** It is refused only once the gateway has confirmed its register after the offer's arrival. That also covers a gateway that lags or was paused. No offer is reviewed before the first register is proven.

**Cost.** One confirmed read at a time while such offers wait. Without a quorum they lapse unanswered.

**Test.** `HostileLettersTest.anOfferForAnotherBanksAgentIsRefusedOnlyByARegisterThatIsNoOlderThanIt`.
