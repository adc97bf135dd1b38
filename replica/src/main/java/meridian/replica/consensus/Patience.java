package meridian.replica.consensus;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/// How long a leader is waited for. It follows the measured network and disk, doubles while leaders keep being
/// replaced, and has a cap, so that service resumes promptly however long an outage was. It outlives epochs.
public final class Patience {
    private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long JITTER_NANOS = Duration.ofMillis(6).toNanos();
    private static final long MAX_EXECUTION_NANOS = Duration.ofMillis(250).toNanos();
    private static final int MAX_DOUBLINGS = 10;
    private static final int WARM_UP_ALLOWANCES = 30;

    private final OrderingSettings settings;
    private int faults;
    private final Deque<Long> recentChangesNanos = new ArrayDeque<>();
    private int viewsSinceFinalization;
    private long roundTripNanos;
    private long syncNanos;
    private long lagNanos;
    private long usualLagNanos;
    private long executionNanos;
    private @Nullable Long firstVotingNanos;
    private long coldNanos;

    public Patience(OrderingSettings settings) {
        this.settings = settings;
    }

    /// `ownLagNanos` is how far this node is behind in reading its own messages, which is never the leader's fault.
    void measured(long nowNanos, int committeeFaults, long quorumRoundTripNanos, long ownSyncNanos, long ownLagNanos) {
        if (firstVotingNanos == null) firstVotingNanos = nowNanos;
        coldNanos =
                Math.max(0, settings.coldAllowance().toNanos() - (nowNanos - firstVotingNanos) / WARM_UP_ALLOWANCES);
        faults = committeeFaults;
        lagNanos = ownLagNanos;
        usualLagNanos += (Math.min(ownLagNanos, settings.maxTimeout().toNanos()) - usualLagNanos) / 4;
        roundTripNanos = quorumRoundTripNanos;
        syncNanos = ownSyncNanos;
        recentChangesNanos.removeIf(changed -> nowNanos - changed > MEMORY_NANOS);
    }

    /// A block's result came this long after it was final.
    void executed(long tookNanos) {
        executionNanos += (Math.min(tookNanos, MAX_EXECUTION_NANOS) - executionNanos) / 8;
    }

    void viewChanged(long nowNanos) {
        viewsSinceFinalization = Math.min(viewsSinceFinalization + 1, faults + MAX_DOUBLINGS);
        recentChangesNanos.add(nowNanos);
        if (recentChangesNanos.size() > faults + MAX_DOUBLINGS) recentChangesNanos.removeFirst();
    }

    void finalized() {
        viewsSinceFinalization = 0;
    }

    /// Whether more leaders in a row have failed than can be faulty, so that the fault must lie elsewhere.
    boolean isFailing() {
        return viewsSinceFinalization > faults + 1;
    }

    /// Whether a whole view has passed without finalizing anything.
    boolean lastViewFailed() {
        return viewsSinceFinalization > 1;
    }

    long roundTripNanos() {
        return roundTripNanos;
    }

    /// After this long, whatever the leader owes is overdue.
    long timeoutNanos() {
        return stretched(measuredTimeoutNanos()) + ownDelayNanos();
    }

    /// The timeout for a view's first proposal. It doubles only to half the cap, because f leaders in a row that seem
    /// alive and propose nothing must not use up the ten seconds in which service has to resume.
    long firstProposalTimeoutNanos() {
        long capNanos = Math.max(measuredTimeoutNanos(), settings.maxTimeout().toNanos() / 2);
        return Math.min(timeoutNanos(), capNanos + ownDelayNanos());
    }

    private long measuredTimeoutNanos() {
        return settings.baseTimeout().toNanos() + 2 * roundTripNanos + 4 * syncNanos;
    }

    /// The longest that a batch should take from reaching a voter to coming back in a proposal. The detour through
    /// the leader is at most one round trip.
    long promptNanos() {
        return stretched(roundTripNanos + 2 * settings.blockInterval().toNanos() + JITTER_NANOS)
                + 2 * strainNanos()
                + coldNanos;
    }

    /// The longest that a prompt leader's block should take from reaching a voter to being notarized.
    long promptVotesNanos() {
        return promptNanos() + 4 * syncNanos + ownDelayNanos();
    }

    private long ownDelayNanos() {
        return lagNanos + 2 * usualLagNanos + executionNanos + coldNanos;
    }

    /// The part of each timeout that is owed to this node's own recent start.
    long coldNanos() {
        return coldNanos;
    }

    boolean isStrained() {
        return strainNanos() > settings.blockInterval().toNanos();
    }

    /// A leader spaces its blocks out when the members are short of CPU or disk. This node judges that by its own work
    /// on final blocks, which a leader can lengthen only with real load.
    private long strainNanos() {
        return Math.max(
                0,
                executionNanos
                        + syncNanos
                        + usualLagNanos
                        - settings.blockInterval().toNanos());
    }

    /// The first f changes are free, since f bad leaders in a row say nothing about the network.
    private long stretched(long nanos) {
        int doublings = Math.max(0, Math.max(viewsSinceFinalization, recentChangesNanos.size()) - faults);
        return Math.min(nanos << doublings, settings.maxTimeout().toNanos());
    }
}
