package meridian.server.http;

import java.time.Duration;
import meridian.protocol.flow.TokenBucket;

/// The time that one party's requests may take of one socket thread. Confined to that thread.
final class ThreadShare {
    /// No step takes longer by itself, so the rest was a pause of the whole thread.
    private static final long LONGEST_STEP_NANOS = 2_000_000;

    private static final long LONGEST_CHARGED_PAUSE_NANOS = 50_000_000;

    private final TokenBucket steps;

    /// A thread that is short of CPU pauses often. If that were excused, the party that keeps it busy would never
    /// reach its share. The burst is long, or each such pause would be followed by one of the party's.
    private final TokenBucket withPauses;

    ThreadShare(long nanosPerSecond, long nowNanos) {
        steps = new TokenBucket(nanosPerSecond, Duration.ofMillis(20), nowNanos);
        withPauses = new TokenBucket(nanosPerSecond, Duration.ofMillis(150), nowNanos);
    }

    /// Charges for a step, and returns how long the party must now wait.
    long took(long beganNanos, long nowNanos) {
        steps.take(Math.min(nowNanos - beganNanos, LONGEST_STEP_NANOS), nowNanos);
        withPauses.take(Math.min(nowNanos - beganNanos, LONGEST_CHARGED_PAUSE_NANOS), nowNanos);
        return Math.max(steps.nanosUntilTokens(nowNanos), withPauses.nanosUntilTokens(nowNanos));
    }
}
