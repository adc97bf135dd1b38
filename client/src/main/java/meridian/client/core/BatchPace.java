package meridian.client.core;

/// How long a batch may gather. Every node checks one signature for each batch, so when the ledger is short of CPU,
/// fewer and larger batches shorten the wait. The sign of that is the *delay*: how much longer batches take to be
/// certified than the quickest did.
final class BatchPace {
    private static final int MAX_STRETCH = 3;
    /// So small that the batches caught by a change of leader hardly move the median.
    private static final long STEP_NANOS = 100_000;

    private final long leastNanos;
    private long quickestNanos = Long.MAX_VALUE;
    private long medianDelayNanos;

    BatchPace(long leastNanos) {
        this.leastNanos = leastNanos;
    }

    /// Half the usual delay, so gathering never becomes most of the wait.
    long intervalNanos() {
        return Math.max(leastNanos, medianDelayNanos / 2);
    }

    void certifiedAfter(long tookNanos) {
        quickestNanos = Math.min(quickestNanos, tookNanos);
        long stepNanos = tookNanos - quickestNanos > medianDelayNanos ? STEP_NANOS : -STEP_NANOS;
        medianDelayNanos = Math.clamp(medianDelayNanos + stepNanos, 0, 2 * MAX_STRETCH * leastNanos);
    }
}
