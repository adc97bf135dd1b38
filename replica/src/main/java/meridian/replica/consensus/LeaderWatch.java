package meridian.replica.consensus;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LongSummaryStatistics;
import java.util.TreeMap;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.vote.Vote;
import meridian.replica.pool.Pooled;
import org.jspecify.annotations.Nullable;

/// Judges the current leader from what a voter can see for itself.
final class LeaderWatch {
    private static final int CONGESTION_FACTOR = 16;
    private static final long CLOCK_GRACE_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long MAX_CLOCK_LAG_MILLIS = 3000;
    /// With this much in flight a leader has good reason to hold batches back, and for a moment afterwards.
    private static final int CONGESTED_BYTES = InFlight.ASSURED_BYTES / 2;

    static final long CONGESTION_MEMORY_NANOS = Duration.ofMillis(300).toNanos();

    private record Waiting(long height, long sinceNanos) {}

    private final Shared shared;
    private final Seat seat;
    private final Finalizer finalizer;
    private final Deque<Waiting> unnotarized = new ArrayDeque<>();
    private final Deque<Waiting> unfinalized = new ArrayDeque<>();

    private final Padding padding;
    private Tardiness tardiness;
    private Debts debts;
    private @Nullable Link latest;
    private long notarizedHeight;
    private long enteredNanos;
    private long proposedNanos;
    private long congestedUntilNanos;
    private long finalizedHeight;
    private long finalizedNanos;

    LeaderWatch(Shared shared, Finalizer finalizer) {
        this.shared = shared;
        this.seat = shared.seat();
        this.finalizer = finalizer;
        this.tardiness = new Tardiness(seat.now());
        this.debts = new Debts(shared);
        this.padding = new Padding(shared);
        this.congestedUntilNanos = seat.now();
    }

    void enteredView() {
        enteredNanos = proposedNanos = finalizedNanos = seat.now();
        latest = null;
        notarizedHeight = 0;
        unnotarized.clear();
        unfinalized.clear();

        tardiness = new Tardiness(enteredNanos);
        debts = new Debts(shared);
        padding.enteredView();
    }

    long inViewNanos() {
        return seat.now() - enteredNanos;
    }

    void proposed(Link link, long arrivedNanos) {
        if (latest != null && !isCongested(latest)) timeBatches(link, arrivedNanos);
        latest = link;
        proposedNanos = arrivedNanos;

        if (link.height() > notarizedHeight) unnotarized.add(new Waiting(link.height(), seat.now()));
    }

    void executed(Waste waste) {
        padding.executed(waste);
    }

    /// A leader can also be slow by sending its blocks late to just enough members, which the others see only here.
    void notarized(Vote vote) {
        if (vote.view() != shared.guard().view()) return;
        long now = seat.now();
        boolean timed = latest != null && !isCongested(latest);
        notarizedHeight = vote.height();
        while (!unnotarized.isEmpty() && unnotarized.getFirst().height() <= notarizedHeight) {
            long waitedNanos = now - unnotarized.removeFirst().sinceNanos();
            if (timed) tardiness.sampleBlock(waitedNanos > shared.patience().promptVotesNanos());
        }
        unfinalized.add(new Waiting(notarizedHeight, now));
    }

    private boolean isStuck(Deque<Waiting> blocks, long timeoutNanos) {
        while (!blocks.isEmpty() && blocks.getFirst().height() <= finalizer.height()) blocks.removeFirst();
        return !blocks.isEmpty() && seat.now() - blocks.getFirst().sinceNanos() > timeoutNanos;
    }

    /// A stream of batches also waits for the leader to hear that a quorum holds it, so it is allowed twice as long.
    private void timeBatches(Link link, long arrivedNanos) {
        var waitsByBank = new TreeMap<Integer, LongSummaryStatistics>();
        for (Hash hash : link.header.batches()) {
            Pooled pooled = shared.batches().get(hash);
            if (pooled == null || pooled.arrivedNanos() - enteredNanos < 0) continue;
            waitsByBank
                    .computeIfAbsent(pooled.batch().bank(), _ -> new LongSummaryStatistics())
                    .accept(arrivedNanos - pooled.arrivedNanos());
        }
        long promptNanos = shared.patience().promptNanos();
        waitsByBank.forEach((bank, waits) -> {
            boolean stream = waits.getCount() >= Shortcuts.UNCLAIMED_BATCHES;
            tardiness.sampleBatch(bank, waits.getMax() > (stream ? 2 : 1) * promptNanos);
        });
    }

    boolean isGone() {
        Peer.Node leader = seat.peer(shared.leaderSeat());
        long silenceNanos = shared.settings().heartbeatInterval().toNanos()
                + shared.patience().timeoutNanos();
        // One that is still loading its state is not merely cold.
        if (shared.health().heartbeat(leader, Long.MAX_VALUE) == null)
            silenceNanos -= shared.patience().coldNanos();
        return shared.health().isDisconnected(leader) || shared.health().silentNanos(leader) > silenceNanos;
    }

    /// At most f members can be, so this never rules out every leader.
    boolean isFurtherThanTheQuorum() {
        long roundTripNanos = shared.health().roundTripNanos(seat.peer(shared.leaderSeat()));
        return roundTripNanos > shared.patience().promptNanos()
                && !shared.patience().isFailing();
    }

    /// Why the leader should go, or null if it may stay.
    @Nullable
    Grievance grievance() {
        long now = seat.now();
        long timeoutNanos = shared.patience().timeoutNanos();

        // Members enter an epoch at different times, so its first leader gets as long as an idle one.
        long quietNanos = latest == null && shared.guard().view() > 1
                ? shared.patience().roundTripNanos()
                : shared.settings().idleInterval().toNanos();
        long lateNanos = latest == null ? shared.patience().firstProposalTimeoutNanos() : timeoutNanos;
        if (now - proposedNanos > quietNanos + lateNanos) return Grievance.SILENT;
        if (latest == null) return null;
        boolean congested = isCongested(latest);
        if (congested) timeoutNanos = stretchedByCongestion(timeoutNanos);
        boolean votesStuck = isStuck(unnotarized, timeoutNanos);
        if (isStuck(unfinalized, timeoutNanos) || votesStuck || finalizesNothing(now, timeoutNanos))
            return Grievance.STALLED;
        if (shared.isLeader()) return null;
        Grievance debt = debts.grievance(latest, proposedNanos, timeoutNanos, congested);
        if (debt != null) return debt;
        if (padding.isExcessive()) return Grievance.PADDING;
        if (tardiness.isPersistent(now)) return Grievance.SLOW;
        long lagMillis = shared.acceptableTimeMillis() - latest.header.timeMillis() - (now - proposedNanos) / 1_000_000;
        boolean holdsTimeBack = now - enteredNanos > CLOCK_GRACE_NANOS && lagMillis > MAX_CLOCK_LAG_MILLIS;
        return holdsTimeBack ? Grievance.CLOCK_BEHIND : null;
    }

    /// Proposals prove nothing by themselves: those for heights that are already final would never count as stuck.
    /// This allows a timeout each for the proposal, its notarization and its finalization.
    private boolean finalizesNothing(long now, long timeoutNanos) {
        if (finalizer.height() > finalizedHeight) {
            finalizedHeight = finalizer.height();
            finalizedNanos = now;
        }
        return now - finalizedNanos > shared.settings().idleInterval().toNanos() + 3 * timeoutNanos;
    }

    private boolean isCongested(Link tip) {
        long now = seat.now();
        if (shared.tree().uncertifiedBytes(tip.hash) > CONGESTED_BYTES)
            congestedUntilNanos = now + CONGESTION_MEMORY_NANOS;
        return now - congestedUntilNanos < 0;
    }

    private long stretchedByCongestion(long timeoutNanos) {
        return Math.max(
                timeoutNanos,
                Math.min(
                        CONGESTION_FACTOR * timeoutNanos,
                        shared.settings().maxTimeout().toNanos()));
    }
}
