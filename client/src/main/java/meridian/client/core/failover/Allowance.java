package meridian.client.core.failover;

import java.time.Duration;

/// Twice the longest of some recent delay, which fades with time.
final class Allowance {
    private static final double HALF_LIFE_NANOS = 15e9;

    private final long longestNanos;
    private double lastNanos;
    private long sampledNanos;

    Allowance(Duration longest) {
        longestNanos = longest.toNanos();
    }

    void saw(long delayNanos, long nowNanos) {
        lastNanos = Math.max(nanos(nowNanos), Math.min(2 * delayNanos, longestNanos));
        sampledNanos = nowNanos;
    }

    long nanos(long nowNanos) {
        if (lastNanos == 0) return 0;
        return (long) (lastNanos * StrictMath.pow(2, (sampledNanos - nowNanos) / HALF_LIFE_NANOS));
    }
}
