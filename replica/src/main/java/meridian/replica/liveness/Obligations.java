package meridian.replica.liveness;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.crypto.Hash;
import meridian.protocol.message.Doubt;
import meridian.replica.availability.AvailabilityGate;
import meridian.replica.flow.InFlight;
import meridian.replica.flow.Load;
import meridian.replica.flow.LogShares;
import meridian.replica.pool.BatchPool;
import meridian.replica.pool.Heads;
import meridian.replica.pool.Pooled;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// What a view's leaders owe, and by when: a final block, and each bank's next batches.
public final class Obligations {
    /// The leader's chain as a voter holds it.
    ///
    /// @param heads after the last of its blocks that is whole here
    /// @param asOfNanos the moment up to which the leader's blocks are all accounted for in `heads`
    public record Chain(Heads heads, InFlight inFlight, long asOfNanos) {}

    /// The batches to hand to the leader, in case their bank left it out, and whether it has withheld any.
    public record Verdict(List<Batch> relay, boolean withheld) {}

    /// As many of a bank's batches as any leader can put in one block.
    private record Claim(Set<Hash> batches, long sinceNanos, boolean relayed) {}

    private final Timing timing;
    private final Timeouts timeouts;
    private final Load load;
    private final Map<Integer, Claim> claims = new HashMap<>();
    private long farthestNanos;
    private boolean awaitsFirstBlock = true;
    private long awaitedHeight;
    private long awaitedSinceNanos;

    /// @param quietNanos how long the leader may take over its first block, beyond the timeout
    public Obligations(Timing timing, Timeouts timeouts, Load load, long finalHeight, long quietNanos, long nowNanos) {
        this.timing = timing;
        this.timeouts = timeouts;
        this.load = load;
        this.awaitedHeight = finalHeight + 1;
        this.awaitedSinceNanos = nowNanos + quietNanos;
    }

    /// One block at a time is timed: the newest that the leader has proposed, or else the next that it owes.
    public void progressed(long finalHeight, long proposedHeight, long proposedNanos, long nowNanos) {
        if (finalHeight >= awaitedHeight) {
            awaitsFirstBlock = false;
            awaitedHeight = Math.max(finalHeight + 1, proposedHeight);
            awaitedSinceNanos = nowNanos + timing.nanos(Span.IDLE_INTERVAL);
        }
        if (proposedHeight >= awaitedHeight && proposedNanos - awaitedSinceNanos < 0) awaitedSinceNanos = proposedNanos;
    }

    /// The next leader has been handed nothing yet. A block keeps its deadline, or a handover would buy time.
    public void turnPassed() {
        claims.clear();
    }

    /// The leader may be this far away, by round trip.
    public void measured(long roundTripNanos) {
        farthestNanos = roundTripNanos;
    }

    /// How long the block that is being timed has been due.
    public long awaitedNanos(long nowNanos) {
        return nowNanos - awaitedSinceNanos;
    }

    /// The opener may enter its view a trip after this node, and its first block brings all that has waited
    /// meanwhile.
    public Doubt overdue(long nowNanos) {
        long openingNanos =
                awaitsFirstBlock ? Math.min(2 * timeouts.roundTripNanos(), timing.nanos(Span.LOAD_ALLOWANCE)) : 0;
        return awaitedNanos(nowNanos) > timeouts.blockNanos(nowNanos) + openingNanos ? Doubt.STALLED : Doubt.NONE;
    }

    /// Times the leader and never a bank: it is blamed only for a batch that is next in its chain and that this
    /// node has handed over in person. With a window that may be full it owes each bank only its assured share,
    /// and under congestion it has longer. [Patience] covers the rest. It owes nothing to a bank that is near the
    /// end of its share of the log.
    public Verdict claim(BatchPool pool, LogShares shares, Chain chain, long nowNanos) {
        boolean mayBeFull = load.mayFillAWindow(nowNanos);
        long timeoutNanos = timeouts.answerNanos(nowNanos);
        long relayNanos = relayNanos(timeoutNanos);
        long owedNanos = Math.min(timeoutNanos / 2 + load.allowanceNanos(nowNanos), 2 * timeoutNanos)
                + timeouts.slowVotersNanos();
        var relay = new ArrayList<Batch>();
        boolean withheld = false;
        BitSet waiting = pool.waitingBanks(chain.heads().byBank().size());
        claims.keySet().removeIf(bank -> !waiting.get(bank));
        for (int bank = waiting.nextSetBit(0); bank >= 0; bank = waiting.nextSetBit(bank + 1)) {
            ChainHead head = chain.heads().of(bank);
            Pooled next = pool.next(bank, head);
            Claim claim = claims.get(bank);
            if (next == null
                    || !shares.isOwedAfter(bank, head.sequence())
                    || (mayBeFull && !chain.inFlight().isClearlyAssured(next.batch()))) {
                claims.remove(bank);
            } else if (claim == null || !claim.batches().contains(next.batch().hash())) {
                claims.put(bank, claimOn(pool, bank, head, nowNanos));
            } else if (claim.relayed()) {
                withheld |= chain.asOfNanos() - claim.sinceNanos() > owedNanos;
            } else if (chain.asOfNanos() - claim.sinceNanos() > relayNanos) {
                pool.backlog(bank, head, BatchPool.RELAY_BATCHES, BatchPool.RELAY_BYTES)
                        .forEach(pooled -> relay.add(pooled.batch()));
                claims.put(bank, new Claim(claim.batches(), nowNanos, true));
            }
        }
        return new Verdict(relay, withheld);
    }

    /// A distant leader's block names a batch up to a round trip after it came here.
    private long relayNanos(long timeoutNanos) {
        long detourNanos = farthestNanos + 2 * load.leastIntervalNanos() + timing.nanos(Span.JITTER);
        return Math.clamp(detourNanos, timeoutNanos / 3, 2 * timeoutNanos / 3);
    }

    private Claim claimOn(BatchPool pool, int bank, ChainHead head, long nowNanos) {
        List<Pooled> owed =
                pool.backlog(bank, head, AvailabilityGate.ALLOWED_BATCHES, AvailabilityGate.SENT_AHEAD_BYTES);
        long sinceNanos = Math.max(owed.getFirst().arrivedNanos(), nowNanos - timing.nanos(Span.TICK));
        return new Claim(
                owed.stream().map(pooled -> pooled.batch().hash()).collect(Collectors.toSet()), sinceNanos, false);
    }
}
