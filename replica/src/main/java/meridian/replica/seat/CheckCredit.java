package meridian.replica.seat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import meridian.protocol.chain.Limits;

/// The signature checks that one bank may have waiting or wasted. Each batch takes one, and gives it back once it is
/// pooled or proves to need no check. So an honest bank is never held up, while forgeries, rivals and spent batches
/// get a small share of one core. Safe on any thread.
final class CheckCredit {
    /// A wasted check is forgiven after this long.
    private static final long CHECK_NANOS = Duration.ofSeconds(1).toNanos() / 2000;

    private static final long LIMIT_NANOS = 2 * Limits.WINDOW_BATCHES * CHECK_NANOS;

    private final AtomicLong spentUntilNanos;
    private volatile long mutedUntilNanos;

    CheckCredit(long nowNanos) {
        spentUntilNanos = new AtomicLong(nowNanos);
        mutedUntilNanos = nowNanos;
    }

    boolean tryTake(long nowNanos) {
        while (!isMuted(nowNanos)) {
            long spentUntil = spentUntilNanos.get();
            long debtNanos = Math.max(0, spentUntil - nowNanos);
            if (debtNanos >= LIMIT_NANOS) return false;
            if (spentUntilNanos.compareAndSet(spentUntil, nowNanos + debtNanos + CHECK_NANOS)) return true;
        }
        return false;
    }

    void giveBack() {
        spentUntilNanos.addAndGet(-CHECK_NANOS);
    }

    /// The bank sent a forgery, which an honest one never does.
    void mute(long nowNanos) {
        mutedUntilNanos = nowNanos + Intake.MUTE_NANOS;
    }

    boolean isMuted(long nowNanos) {
        return nowNanos - mutedUntilNanos < 0;
    }
}
