package meridian.replica.follower;

import java.time.Duration;
import meridian.protocol.flow.TokenBucket;

/// Whether blocks come so fast that the ledger's capacity is what banks wait for. Work that can be left out or put off
/// then gives way.
///
/// It goes by bytes and not by how busy a thread is, so members agree on it, and a cold or starved one is not misled.
final class Peak {
    /// About 500,000 transfers a second.
    static final long BYTES_PER_SECOND = 20_000_000;

    /// The backlog after a leader has failed is no peak, and a lull of this length ends one.
    static final Duration PATIENCE = Duration.ofMillis(500);

    private final TokenBucket ordinary;

    Peak(long nowNanos) {
        ordinary = new TokenBucket(BYTES_PER_SECOND, PATIENCE, nowNanos);
    }

    void executed(int blockBytes, long nowNanos) {
        ordinary.take(blockBytes, nowNanos);
        if (ordinary.nanosUntilTokens(nowNanos) > PATIENCE.toNanos()) ordinary.emptyFor(PATIENCE, nowNanos);
    }

    boolean isOn(long nowNanos) {
        return !ordinary.hasTokens(nowNanos);
    }
}
