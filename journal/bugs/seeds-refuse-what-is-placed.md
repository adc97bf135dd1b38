# A gateway refused a transfer that was already on the ledger

**Found by** the seed search: seeds 5027 and 5503 of `faults` on 98a55315.

**How it showed.** `REFUSED_NEVER_APPLIES`. Both seeds are alike. The ledger had stood still for over 2 s, and the writer had proven its head about a second before the call.
Then the ledger went on, and the twin took over and paid. No new certificate had reached the writer, which said `refused no_quorum`.

**Cause.** Every rule for `refused` rested on news from before the call: a look since the last certificate, members heard within 1.2 s, no twin heard of. A takeover needs 100 ms, so none proves anything.
Scenarios then showed two more ways with no liar: a full writer that was just cut off, and a writer that misses the end of an outage, each beside a gateway that it had never heard of.

**Fix.** One rule, in `Refusals`, the only code that makes an answer `refused`. A write that is turned away is `unknown`. The writer then polls the members, and each names the last opening that it has executed for the bank.
A twin pays only after 2f+1 members have executed its opening, and any 2f+1 answers include an honest one of those. So 2f+1 answers that name the writer's own opening prove that it knew every id when the call came.
The rules on looks are deleted. HTTP, the SDK, TypeScript and the commands only pass the status on, and ISO 20022 says `PDNG` for both.

**On real processes** a model-run test showed it in 6 rounds of 6 by cutting the writer off as an outage ended. With the fix, all 351 such answers of 6 rounds were `unknown`.

**Test.** `ProvenRefusalsTest`, and `UnknownFateTest.aWriterThatMissesTheEndOfAnOutageKnowsNoFateForWhatItsSpareThenPaid` for the seeds' case. These four failed before.

**Two more seeds** of `faults` were traced on their own commits, both from before the fix: 7000816 on b6848aff and 7100264 on 1eb43f18. In each a writer that knew of its twin had
missed a takeover, and said `refused no_quorum` by the rule on looks, 1 s and 0.5 s after the twin began to write. That is the same cause.

**Cost.** A refusal takes a round trip, and an `unknown` up to a second at a writer that was just cut off. `Polled` has 32 more bytes.
A bank with two gateways gets `unknown` whenever more than f members are down, and now gets `refused` in an overload.

**Not chosen.** A poll and then a proven head. That waits for a certificate, which is slow in an overload, and in an outage the members' last blocks often have none.

## With more than f members down

Then there is no proof. Take a writer that hears f+1 members of 3f+1, all naming its opening. In one world the rest are down. In another, f of those it hears lie, the last is cut off with it,
and a second gateway pays through the liars and the other 2f. The writer gets the same messages in both. Nor can it know that it is alone: a new gateway must be able to open when the old one is gone for good,
and cannot tell that from a cut.

So unless operators state that their bank has one gateway, it [says `unknown`](refused-beside-an-unheard-twin.md).
