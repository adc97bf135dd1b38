package meridian.protocol.flow;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/// Permits work at a steady rate, after a burst. A token is whatever the caller counts: a check, a read, a byte.
///
/// Work is permitted while any token is left, and may then cost more than is left. So a cost need not be known in
/// advance, and no piece of work is too large ever to pass. The debt is paid off before the next. Safe on any thread.
public final class TokenBucket {
    private static final double NANOS_PER_SECOND = 1e9;

    private final LongSupplier tokensPerSecond;
    private final long burstNanos;
    private final AtomicLong fullAtNanos;

    /// It starts full.
    ///
    /// @param burst how long an empty bucket takes to fill. It must be positive
    public TokenBucket(long tokensPerSecond, Duration burst, long nowNanos) {
        this(() -> tokensPerSecond, burst, nowNanos);
    }

    /// For a rate that changes. Tokens are priced when they are taken.
    public TokenBucket(LongSupplier tokensPerSecond, Duration burst, long nowNanos) {
        if (!burst.isPositive()) throw new IllegalArgumentException("a bucket with no burst never holds a token");
        this.tokensPerSecond = tokensPerSecond;
        this.burstNanos = burst.toNanos();
        this.fullAtNanos = new AtomicLong(nowNanos);
    }

    public boolean hasTokens(long nowNanos) {
        return nanosUntilTokens(nowNanos) == 0;
    }

    /// Zero if there are tokens now.
    public long nanosUntilTokens(long nowNanos) {
        return Math.max(0, fullAtNanos.get() - nowNanos - burstNanos + 1);
    }

    /// Takes the tokens if any is left.
    public boolean tryTake(long tokens, long nowNanos) {
        while (true) {
            long fullAt = fullAtNanos.get();
            long owedNanos = Math.max(0, fullAt - nowNanos);
            if (owedNanos >= burstNanos) return false;
            if (fullAtNanos.compareAndSet(fullAt, nowNanos + owedNanos + nanosFor(tokens))) return true;
        }
    }

    /// Takes the tokens even if none is left, for work that is already done.
    public void take(long tokens, long nowNanos) {
        long costNanos = nanosFor(tokens);
        fullAtNanos.updateAndGet(fullAt -> nowNanos + Math.max(0, fullAt - nowNanos) + costNanos);
    }

    /// Returns tokens that were taken. The bucket never holds more than its burst.
    public void giveBack(long tokens) {
        fullAtNanos.addAndGet(-nanosFor(tokens));
    }

    /// Empties the bucket for exactly this long, whatever it owed.
    public void emptyFor(Duration time, long nowNanos) {
        fullAtNanos.set(nowNanos + burstNanos + time.toNanos() - 1);
    }

    private long nanosFor(long tokens) {
        return (long) Math.ceil(tokens * NANOS_PER_SECOND / tokensPerSecond.getAsLong());
    }
}
