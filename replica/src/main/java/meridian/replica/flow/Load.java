package meridian.replica.flow;

import java.util.HashSet;
import java.util.Set;
import meridian.protocol.committee.Peer;
import meridian.protocol.roster.Roster;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// The one account of load that every policy goes by: how far this node lags, and whether the ledger is congested. It
/// outlives epochs.
public final class Load {
    /// Half of what a leader may always have in flight. Between near sites that is about 250,000 transfers a second.
    private static final int CONGESTED_BYTES = InFlight.ASSURED_BYTES / 2;

    private static final int DISTANT_CONGESTED_BYTES = 6 * CONGESTED_BYTES;
    private static final long NEAR_NANOS = 20_000_000;
    private static final long DISTANT_NANOS = 30_000_000;
    private static final int DISTANT_TICKS_PER_BLOCK = 3;
    private static final int MAX_DOUBLINGS = 10;

    private final Timing timing;
    /// Those under whom a block was slow in the present congestion.
    private final Set<Peer.Node> slowLeaders = new HashSet<>();

    private Peer.@Nullable Node congestedLeader;
    private long congestedBytes = CONGESTED_BYTES;
    private long leastIntervalNanos;
    private @Nullable Long firstVotingNanos;
    private long lateNanos;
    private long lateSinceNanos;
    private long executionNanos;
    private long syncNanos;
    private @Nullable Long congestedNanos;
    private @Nullable Long halfFullNanos;

    public Load(Timing timing) {
        this.timing = timing;
        leastIntervalNanos = timing.nanos(Span.BLOCK_INTERVAL);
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
    /// grows faster than the round trip, since a central member's blocks wait for the others' quorums too.
    public void carries(long quorumRoundTripNanos, int banks) {
        congestedBytes =
                CONGESTED_BYTES + (long) (distance(quorumRoundTripNanos) * (DISTANT_CONGESTED_BYTES - CONGESTED_BYTES));
        leastIntervalNanos = leastIntervalNanos(timing, quorumRoundTripNanos, banks);
    }

    /// The least time between blocks that are not full. A block costs each member work for every bank. Between distant
    /// sites a longer interval is a small part of a wait, and leaves members the slack to stay prompt.
    public static long leastIntervalNanos(Timing timing, long quorumRoundTripNanos, int banks) {
        long nearNanos = timing.nanos(Span.BLOCK_INTERVAL);
        if (banks <= Roster.FEW_BANKS) return nearNanos;
        long distantNanos = Math.clamp(
                DISTANT_TICKS_PER_BLOCK * timing.nanos(Span.BATCH_TICK),
                nearNanos,
                timing.nanos(Span.MAX_BLOCK_INTERVAL));
        return nearNanos + (long) (distance(quorumRoundTripNanos) * (distantNanos - nearNanos));
    }

    /// As last measured.
    public long leastIntervalNanos() {
        return leastIntervalNanos;
    }

    /// From 0 for near sites to 1 for distant ones.
    private static double distance(long quorumRoundTripNanos) {
        return Math.clamp((double) (quorumRoundTripNanos - NEAR_NANOS) / (DISTANT_NANOS - NEAR_NANOS), 0, 1);
    }

    /// What can be in flight at these distances without congestion.
    public int carriedBytes() {
        return (int) congestedBytes;
    }

    /// This much is ordered and has no certificate yet.
    public void inFlight(long bytes, Peer.Node leader, long nowNanos) {
        if (bytes > CONGESTED_BYTES) halfFullNanos = nowNanos;
        if (bytes <= congestedBytes) return;
        if (!isCongested(nowNanos)) slowLeaders.clear();
        congestedLeader = leader;
        congestedNanos = nowNanos;
    }

    /// A block has taken a good part of its time under this leader.
    public void wasSlowUnder(Peer.Node leader, long nowNanos) {
        if (isCongested(nowNanos)) slowLeaders.add(leader);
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

    /// Whether results follow soon after their blocks are final here.
    public boolean executesPromptly() {
        return executionNanos < timing.nanos(Span.BASE_TIMEOUT);
    }

    /// The part of the lag that is owed to this node's recent start.
    public long coldNanos(long nowNanos) {
        double warmth =
                firstVotingNanos == null ? 0 : (double) (nowNanos - firstVotingNanos) / timing.nanos(Span.WARM_UP);
        return (long) (timing.nanos(Span.COLD_ALLOWANCE) * Math.max(0, 1 - warmth));
    }

    /// How long messages and batches waited here to be read, when that was last looked at.
    public long queuedNanos() {
        return lateNanos;
    }

    public long syncNanos() {
        return syncNanos;
    }

    /// Whether blocks may be slow for good reason. A leader can bring this about.
    public boolean isCongested(long nowNanos) {
        return isRecent(congestedNanos, nowNanos);
    }

    /// Whether the narrowest window could be holding batches back. Nobody but the leader knows its real one.
    public boolean mayFillAWindow(long nowNanos) {
        return isRecent(halfFullNanos, nowNanos);
    }

    /// How much longer a block may take. Congestion that one leader has made buys it little, and real overload
    /// makes blocks slow in every turn.
    public long allowanceNanos(long nowNanos) {
        if (!isCongested(nowNanos)) return 0;
        int others = slowLeaders.size() - (slowLeaders.contains(congestedLeader) ? 1 : 0);
        return timing.nanos(Span.LOAD_ALLOWANCE) << Math.min(others, MAX_DOUBLINGS);
    }

    private boolean isRecent(@Nullable Long nanos, long nowNanos) {
        return nanos != null && nowNanos - nanos < timing.nanos(Span.DOUBT);
    }

    /// A backlog takes about twice as long to work off as it took to build.
    private long latenessNanos(long nowNanos) {
        return lateNanos == 0 ? 0 : Math.max(0, lateNanos - (nowNanos - lateSinceNanos) / 2);
    }
}
