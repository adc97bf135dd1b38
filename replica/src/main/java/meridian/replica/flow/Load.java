package meridian.replica.flow;

import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// The one account of load that every policy goes by: how far this node lags, and whether the ledger is congested. It
/// outlives epochs.
public final class Load {
    /// Half of what a leader may always have in flight. Between near sites that is about 250,000 transfers a second.
    private static final int CONGESTED_BYTES = InFlight.ASSURED_BYTES / 2;

    private static final long NEAR_ROUND_TRIP_NANOS = 20_000_000;
    private static final int MOST_CONGESTED_BYTES = 6 * CONGESTED_BYTES;

    private final Timing timing;
    private long congestedBytes = CONGESTED_BYTES;
    private @Nullable Long firstVotingNanos;
    private long lateNanos;
    private long lateSinceNanos;
    private long executionNanos;
    private long syncNanos;
    private @Nullable Long congestedNanos;

    public Load(Timing timing) {
        this.timing = timing;
    }

    /// A timer, or a batch's check, came this long after it was due.
    public void late(long nanos, long nowNanos) {
        if (firstVotingNanos == null) firstVotingNanos = nowNanos;
        lateNanos = Math.max(latenessNanos(nowNanos), Math.min(nanos, timing.nanos(Span.MAX_TIMEOUT)));
        lateSinceNanos = nowNanos;
    }

    /// A block's result came this long after it was final.
    public void executed(long tookNanos) {
        executionNanos += (Math.min(tookNanos, timing.nanos(Span.IDLE_INTERVAL)) - executionNanos) / 8;
    }

    public void synced(long usualNanos) {
        syncNanos = usualNanos;
    }

    /// The same rate keeps more in flight where sites are further apart, and that is no congestion. The bound
    /// grows faster than the round trip, since a central member's blocks wait for the others' quorums too. It
    /// stays within half the leader's window, so that voters see congestion before the leader holds back.
    public void carries(long roundTripNanos, int leadersWindowBytes) {
        double distance = (double) roundTripNanos / NEAR_ROUND_TRIP_NANOS;
        long bytes = Math.min((long) (CONGESTED_BYTES * distance * distance), leadersWindowBytes / 2);
        congestedBytes = Math.clamp(bytes, CONGESTED_BYTES, MOST_CONGESTED_BYTES);
    }

    /// This much is ordered and has no certificate yet.
    public void inFlight(long bytes, long nowNanos) {
        if (bytes > congestedBytes) congestedNanos = nowNanos;
    }

    /// The time that this node loses by its own doing, which is never the leader's fault. Only real work can
    /// lengthen it.
    public long lagNanos(long nowNanos) {
        return 2 * latenessNanos(nowNanos) + executionNanos + coldNanos(nowNanos);
    }

    /// Whether real work makes this node lose so much time that it would pass for a silent leader.
    public boolean isStrained(long nowNanos) {
        return lagNanos(nowNanos) - coldNanos(nowNanos) > timing.nanos(Span.SILENCE);
    }

    /// The part of the lag that is owed to this node's recent start.
    public long coldNanos(long nowNanos) {
        double warmth =
                firstVotingNanos == null ? 0 : (double) (nowNanos - firstVotingNanos) / timing.nanos(Span.WARM_UP);
        return (long) (timing.nanos(Span.COLD_ALLOWANCE) * Math.max(0, 1 - warmth));
    }

    public long syncNanos() {
        return syncNanos;
    }

    /// Whether blocks are slow, and batches wait, for good reason. A leader can bring this about, so it may stretch
    /// a deadline but never lifts one.
    public boolean isCongested(long nowNanos) {
        return congestedNanos != null && nowNanos - congestedNanos < timing.nanos(Span.DOUBT);
    }

    /// A backlog takes about twice as long to work off as it took to build.
    private long latenessNanos(long nowNanos) {
        return lateNanos == 0 ? 0 : Math.max(0, lateNanos - (nowNanos - lateSinceNanos) / 2);
    }
}
