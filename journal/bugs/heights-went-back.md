# A read was below a height that the client had seen

**Found by** a model-run check of a record of requests, and model-run tests of the TypeScript client.

**How it showed.** A read with an older `min_height` at the bank's other gateway showed money that was spent. The TypeScript client did the same with no fault, across two banks, and dropped every `as_of`.
In an outage, reads with `min_height` failed at a gateway that had just started or had given an early answer.

**Cause.** `min_height` meant both "at least this" and "I have seen nothing higher, so skip the quorum". To soften that, the gateway added heights of its own, which it could not always know or prove.

**Fix.** Every read is confirmed by a quorum unless it says `own_floor=true`, or goes through `Gateway.withOwnFloor()`. Such a read is held to the caller's floor alone.
The commands, `bench` and the TypeScript client keep a floor and ask by name. That client shares unproven heights between its banks: one from another bank's gateway makes it ask for a quorum's confirmation,
so a lying gateway still cannot stall other banks.

**Test.** `OwnFloorTest` and `gateway.test.ts`. The simulator and the fault run hold a read with `min_height` to everything that was seen before.

**Cost.** A round trip to the members for a read with `min_height` alone, and a 503 without a quorum.

**Not chosen.** Falling back on f+1 members' reports when there is no quorum. The only signers among them may be liars.

**Left.** Without a quorum, nothing can be proven at a height that has only an early certificate: see [reads in an outage](reads-in-an-outage.md).
