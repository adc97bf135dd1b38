package meridian.gateway.payer;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/// The timeouts of the calls that are open. A timer for each would wake the loop twice, and outlive its call by
/// seconds. Any thread may call it.
public final class Patience {
    /// @param over completes in the first tick after its end, unless it is forgotten by then
    record Timeout(long endNanos, CompletableFuture<Void> over) {}

    private final LongSupplier clock;
    private final Set<Timeout> open = new LinkedHashSet<>();

    public Patience(LongSupplier clock) {
        this.clock = clock;
    }

    synchronized Timeout of(Duration time) {
        var timeout = new Timeout(clock.getAsLong() + time.toNanos(), new CompletableFuture<>());
        open.add(timeout);
        return timeout;
    }

    synchronized void forget(Timeout timeout) {
        open.remove(timeout);
    }

    public void tick() {
        for (Timeout timeout : overdue()) {
            forget(timeout);
            timeout.over.complete(null);
        }
    }

    private synchronized List<Timeout> overdue() {
        long now = clock.getAsLong();
        return open.stream().filter(each -> each.endNanos - now <= 0).toList();
    }
}
