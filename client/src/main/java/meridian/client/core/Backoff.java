package meridian.client.core;

import java.time.Duration;

/// The pause before a retry, which doubles with each failure up to a limit.
final class Backoff {
    private final long firstNanos;
    private final long longestNanos;
    private long nextNanos;

    Backoff(Duration first, Duration longest) {
        firstNanos = first.toNanos();
        longestNanos = longest.toNanos();
        nextNanos = firstNanos;
    }

    /// Counts a failure, and returns the pause after it.
    long failed() {
        long pauseNanos = nextNanos;
        nextNanos = Math.min(2 * nextNanos, longestNanos);
        return pauseNanos;
    }

    void reset() {
        nextNanos = firstNanos;
    }
}
