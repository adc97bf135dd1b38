package meridian.server.http;

import java.time.Duration;
import meridian.protocol.flow.TokenBucket;

/// The time that one party's requests may take of one socket thread. Confined to that thread.
final class ThreadShare {
    /// No step takes longer by itself, so the rest was a pause of the whole thread.
    private static final long LONGEST_STEP_NANOS = 2_000_000;

    /// Pauses that fall on one party this often show a thread that is short of CPU and busy with that party. If they
    /// were excused, it would never reach its share.
    private static final long RECURRING_NANOS = 100_000_000;

    private final TokenBucket time;
    private long pausedNanos;

    ThreadShare(long nanosPerSecond, long nowNanos) {
        time = new TokenBucket(nanosPerSecond, Duration.ofMillis(20), nowNanos);
        pausedNanos = nowNanos - 2 * RECURRING_NANOS;
    }

    /// Charges for a step, and returns how long the party must now wait.
    long took(long beganNanos, long nowNanos) {
        long nanos = nowNanos - beganNanos;
        boolean isRecurring = beganNanos - pausedNanos < RECURRING_NANOS;
        if (nanos > LONGEST_STEP_NANOS) pausedNanos = nowNanos;
        time.take(Math.min(nanos, isRecurring ? RECURRING_NANOS / 2 : LONGEST_STEP_NANOS), nowNanos);
        return time.nanosUntilTokens(nowNanos);
    }
}
