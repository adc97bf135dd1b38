package meridian.gateway.api;

import java.util.concurrent.CompletionStage;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// Whether a bank's new payments by message would wait too long for this gateway's own threads. Their whole wait cannot
/// tell, since a payee may think for seconds. So a *probe* takes their way through those threads, and is timed. Any
/// thread may call it.
final class Lag {
    /// So few are never a sign of overload.
    static final int FEW = 64;

    private static final long LONGEST_NANOS = 60_000_000;

    /// A burst or a pause that is worked off in this time refuses nothing.
    private static final long GRACE_NANOS = 500_000_000;

    private static final long CALM_AFTER_NANOS = 2_000_000_000L;
    private static final long BETWEEN_PROBES_NANOS = 10_000_000;

    private final LongSupplier clock;
    private long open;
    private boolean isProbing;
    private long probedNanos;
    private long returnedNanos;
    private long tookNanos;
    private long slowSinceNanos;
    private long refusedNanos;

    Lag(LongSupplier clock) {
        this.clock = clock;
        probedNanos = returnedNanos = slowSinceNanos = refusedNanos = clock.getAsLong() - CALM_AFTER_NANOS;
    }

    /// So many transactions have been let in, or if negative have been answered.
    synchronized void count(int transactions) {
        open += transactions;
    }

    /// Decides about a new request, and sends a probe if one is due.
    synchronized boolean refuses(Supplier<CompletionStage<?>> probe) {
        if (open <= FEW) return false;
        long now = clock.getAsLong();
        boolean isSlow = isSlow(now);
        if (!isSlow) slowSinceNanos = now;
        if (!isProbing && now - probedNanos >= BETWEEN_PROBES_NANOS) send(probe.get(), now);
        boolean refuses = isSlow && (now - slowSinceNanos > GRACE_NANOS || now - refusedNanos < CALM_AFTER_NANOS);
        if (refuses) refusedNanos = now;
        return refuses;
    }

    /// What a slow probe has shown holds for as long as it took.
    private boolean isSlow(long now) {
        return (isProbing && now - probedNanos > LONGEST_NANOS)
                || (tookNanos > LONGEST_NANOS && now - returnedNanos < tookNanos);
    }

    private void send(CompletionStage<?> probe, long now) {
        isProbing = true;
        probedNanos = now;
        probe.whenComplete((_, _) -> returned());
    }

    private synchronized void returned() {
        isProbing = false;
        returnedNanos = clock.getAsLong();
        tookNanos = returnedNanos - probedNanos;
    }
}
