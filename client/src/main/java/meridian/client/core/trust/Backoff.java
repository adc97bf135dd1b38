package meridian.client.core.trust;

import java.time.Duration;

/// The pause before a retry, which doubles with each failure up to a limit.
public final class Backoff {
    private final long firstNanos;
    private final long longestNanos;
    private long nextNanos;

    public Backoff(Duration first, Duration longest) {
        firstNanos = first.toNanos();
        longestNanos = longest.toNanos();
        nextNanos = firstNanos;
    }

    /// Counts a failure, and returns the pause after it.
    public long failed() {
        long pauseNanos = nextNanos;
        nextNanos = Math.min(2 * nextNanos, longestNanos);
        return pauseNanos;
    }

    public void reset() {
        nextNanos = firstNanos;
    }
}
