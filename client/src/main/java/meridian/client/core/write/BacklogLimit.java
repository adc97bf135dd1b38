package meridian.client.core.write;

import meridian.client.core.trust.Fitness;

/// Bounds a gateway's backlog in time while the ledger is overloaded.
///
/// The age of the oldest write shows an overload only after the fact. Whenever it looked well again, a second of the
/// *offered* load would get in, and that is many seconds of work. So from the first sign on, the backlog may be only
/// what the last second has certified, until nothing has been turned away for a while. A bank that is certified within
/// a second may have a quarter more, so that it grows the limit briskly, and the limit cannot keep itself in force.
///
/// A backlog of a few seconds of the bank's best recent rate is no such sign, however old. A stall leaves as much.
final class BacklogLimit {
    private static final double HORIZON_NANOS = 1e9;
    private static final long CALM_AFTER_NANOS = 2_000_000_000L;
    private static final double GROWTH = 1.25;

    /// Longer than a change of leader or of committee takes, also among members that have just started.
    private static final int STALL_SECONDS = 3;

    private static final double PEAK_MEMORY_NANOS = 10e9;

    /// What is left of a backlog that is cut.
    private static final int KEPT_SECONDS = 2;

    private final int leastOperations;
    private double certifiedLately;
    private double peakPerSecond;
    private boolean wasPrompt;
    private long certifiedNanos;
    private long refusedNanos;
    private long ranNanos;

    /// @param leastOperations a backlog of this size is always allowed
    BacklogLimit(int leastOperations, long nowNanos) {
        this.leastOperations = leastOperations;
        certifiedNanos = ranNanos = nowNanos;
        refusedNanos = nowNanos - CALM_AFTER_NANOS;
    }

    /// @param waitedNanos since the first of them was taken
    void certified(int operations, long waitedNanos, long nowNanos) {
        wasPrompt = waitedNanos < HORIZON_NANOS;
        certifiedLately = certifiedLately(nowNanos) + operations;
        peakPerSecond = Math.max(peakPerSecond(nowNanos), certifiedLately);
        certifiedNanos = nowNanos;
    }

    /// Notes that the gateway runs. A frozen one refuses nothing, but that is no calm: the load piles up meanwhile.
    void running(long nowNanos) {
        if (nowNanos - ranNanos > Fitness.FROZEN_NANOS) refusedNanos += nowNanos - ranNanos;
        ranNanos = nowNanos;
    }

    /// Decides about a new write.
    ///
    /// @param isOverdue whether an earlier one has waited too long
    boolean refuses(boolean isOverdue, long backlogOperations, long nowNanos) {
        boolean refuses = nowNanos - refusedNanos < CALM_AFTER_NANOS
                ? isOverdue || backlogOperations > Math.max(leastOperations, earned(nowNanos))
                : isOverdue && backlogOperations >= STALL_SECONDS * peakPerSecond(nowNanos);
        if (refuses) refusedNanos = nowNanos;
        return refuses;
    }

    /// How many operations of an overdue backlog to turn away after all, so that the rest are certified soon.
    long excess(long backlogOperations, long nowNanos) {
        long excess = backlogOperations - (long) Math.max(leastOperations, KEPT_SECONDS * certifiedLately(nowNanos));
        return excess > 0 && refuses(true, backlogOperations, nowNanos) ? excess : 0;
    }

    /// How many operations may be under way on the strength of the latest certificates.
    double earned(long nowNanos) {
        return certifiedLately(nowNanos) * (wasPrompt ? GROWTH : 1);
    }

    private double peakPerSecond(long nowNanos) {
        return peakPerSecond * StrictMath.exp((certifiedNanos - nowNanos) / PEAK_MEMORY_NANOS);
    }

    /// About how many operations the last second has certified.
    private double certifiedLately(long nowNanos) {
        return certifiedLately * StrictMath.exp((certifiedNanos - nowNanos) / HORIZON_NANOS);
    }
}
