package meridian.gateway.tally;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/// Tells for how long a bank's system has not polled its inbox. Any thread may call it.
public final class PollWatch {
    private final LongSupplier nanoTime;
    private volatile boolean isExpected;
    private long sinceNanos;
    private int open;

    PollWatch(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    /// Something has come for the bank, so its system is missed from now on, if it was not already.
    void expect() {
        if (isExpected) return;
        synchronized (this) {
            if (!isExpected) sinceNanos = nanoTime.getAsLong();
            isExpected = true;
        }
    }

    /// The bank counts as polling until this is done.
    public <T> CompletableFuture<T> during(CompletableFuture<T> poll) {
        change(1);
        var _ = poll.whenComplete((_, _) -> change(-1));
        return poll;
    }

    private synchronized void change(int polls) {
        open += polls;
        sinceNanos = nanoTime.getAsLong();
        isExpected = true;
    }

    /// NaN for a bank that has neither polled nor been sent a payment, since it may only pay.
    public synchronized double unpolledSeconds() {
        if (!isExpected) return Double.NaN;
        return open > 0 ? 0 : (nanoTime.getAsLong() - sinceNanos) / 1e9;
    }
}
