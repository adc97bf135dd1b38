package meridian.replica.follower;

import java.time.Duration;
import meridian.protocol.flow.TokenBucket;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Whether blocks come so fast that the ledger's capacity is what banks wait for. Work that can be left out or put off
/// then gives way.
///
/// It goes by the blocks' own sizes and times. So members agree on it, and one that stalls does not take that for a
/// lull.
final class Peak {
    /// About 500,000 transfers a second.
    private static final long BYTES_PER_SECOND = 20_000_000;

    /// The backlog after a leader has failed is no peak, and a lull of this length ends one.
    private static final Duration PATIENCE = Duration.ofMillis(500);

    /// Wrong clocks can hold ledger time still, so each block counts for at least the usual interval.
    private static final long LEAST_MILLIS_APART = Timing.DEFAULT.millis(Span.BLOCK_INTERVAL);

    private final TokenBucket ordinary = new TokenBucket(BYTES_PER_SECOND, PATIENCE, 0);
    private long lastMillis;
    private long elapsedNanos;

    void executed(int blockBytes, long ledgerMillis) {
        long apartMillis = Math.clamp(ledgerMillis - lastMillis, LEAST_MILLIS_APART, 2 * PATIENCE.toMillis());
        lastMillis = ledgerMillis;
        elapsedNanos += Duration.ofMillis(apartMillis).toNanos();
        ordinary.take(blockBytes, elapsedNanos);
        if (ordinary.nanosUntilTokens(elapsedNanos) > PATIENCE.toNanos()) ordinary.emptyFor(PATIENCE, elapsedNanos);
    }

    /// As of the last block.
    boolean isOn() {
        return !ordinary.hasTokens(elapsedNanos);
    }
}
