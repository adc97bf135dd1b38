package meridian.client.core.write;

import java.time.Duration;

/// How long a batch may gather. Every node checks one signature for each batch, so when the ledger is short of CPU,
/// fewer and larger batches shorten the wait. The sign of that is the *delay*: how much longer batches take to be
/// certified than the quickest lately did.
final class BatchPace {
    private static final int MAX_STRETCH = 3;
    /// So small that the batches caught by a change of leader hardly move the median.
    private static final long STEP_NANOS = 100_000;

    /// Longer than a change of leader takes.
    private static final long FAR_BEHIND_NANOS = 300_000_000;

    private static final long LONGEST_NANOS = 250_000_000;

    /// The quickest time rises by 10 ms a second, or a longer path, such as to a new leader, would be a delay for good.
    private static final int FORGETTING_DIVISOR = 100;

    /// Timers go by another clock, so one may fire just before the tick that it was set for.
    private static final long EARLY_TIMER_NANOS = 100_000;

    /// An idle gateway's tick is about this part of the quickest time, so it adds a sixteenth to the mean wait.
    private static final int IDLE_TICK_DIVISOR = 8;

    private static final int MOST_IDLE_TICKS = 2;

    private final long leastNanos;
    private long quickestNanos = Long.MAX_VALUE;
    private long medianDelayNanos;

    BatchPace(long leastNanos) {
        this.leastNanos = leastNanos;
    }

    /// Half the usual delay, so gathering never becomes most of the wait.
    ///
    /// The median is slow to move and has a low ceiling. So a ledger that is far behind, as the age of the oldest
    /// batch in flight shows, is spared at once: otherwise it gets a batch for each transfer, and stays behind.
    long intervalNanos(long oldestAgeNanos) {
        long farBehindNanos = Math.min((oldestAgeNanos - FAR_BEHIND_NANOS) / 4, LONGEST_NANOS);
        return leastNanos == 0 ? 0 : Math.max(leastNanos, Math.max(medianDelayNanos / 2, farBehindNanos));
    }

    /// The interval made to end on a tick of the wall clock, so that gateways sign together and share their packets. A
    /// tick stands in for the least interval, and is as long unless one is given.
    long untilTick(long intervalNanos, Duration tick, long wallNanos) {
        long tickNanos = tick.isZero() ? leastNanos : tick.toNanos();
        if (tickNanos == 0) return intervalNanos;
        long earliestNanos = wallNanos + intervalNanos - leastNanos + EARLY_TIMER_NANOS;
        return (earliestNanos / tickNanos + 1) * tickNanos - wallNanos;
    }

    /// How long an idle gateway waits to share its neighbours' packets. That is worth no wait if the members are near.
    long untilIdleTick(Duration tick, long wallNanos) {
        long tickNanos = tick.isZero() ? leastNanos : tick.toNanos();
        if (leastNanos == 0) return 0;
        long ticks = Math.min((quickestNanos / IDLE_TICK_DIVISOR + tickNanos / 2) / tickNanos, MOST_IDLE_TICKS);
        return ticks == 0 ? 0 : Math.floorMod(-wallNanos, ticks * tickNanos);
    }

    void certifiedAfter(long tookNanos, long sinceLastNanos) {
        long allowedNanos = sinceLastNanos / FORGETTING_DIVISOR;
        quickestNanos = Math.min(quickestNanos, tookNanos - allowedNanos) + allowedNanos;
        long stepNanos = tookNanos - quickestNanos > medianDelayNanos ? STEP_NANOS : -STEP_NANOS;
        medianDelayNanos = Math.clamp(medianDelayNanos + stepNanos, 0, 2 * MAX_STRETCH * leastNanos);
    }
}
