package meridian.client.core;

/// How late the bank's other gateway has lately been while it was alive. On a host that is short of CPU it often pauses
/// for longer than a healthy one ever does, and taking over each time only adds work.
final class Lateness {
    /// A longer silence was a failure, and says nothing of how it runs.
    private static final long LONGEST_SAMPLE_NANOS = 2_000_000_000L;

    /// So that a writer which then fails is still replaced within a second.
    private static final long LONGEST_ALLOWANCE_NANOS = 600_000_000;

    private static final double HALF_LIFE_NANOS = 15e9;

    private double allowanceNanos;
    private long sampledNanos;

    void heardAfter(long silenceNanos, long nowNanos) {
        if (silenceNanos > LONGEST_SAMPLE_NANOS) return;
        allowanceNanos = Math.max(allowanceNanos(nowNanos), Math.min(2 * silenceNanos, LONGEST_ALLOWANCE_NANOS));
        sampledNanos = nowNanos;
    }

    /// A silence that is no sign of a failure.
    long allowanceNanos(long nowNanos) {
        if (allowanceNanos == 0) return 0;
        return (long) (allowanceNanos * StrictMath.pow(2, (sampledNanos - nowNanos) / HALF_LIFE_NANOS));
    }
}
