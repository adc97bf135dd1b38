package meridian.gateway.exchange;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/// The timeouts of the calls that are open. A timer for each would wake the loop twice, and outlive its call by
/// seconds. Any thread may call it.
final class Patience {
    private final LongSupplier clock;
    private final Map<CompletableFuture<Void>, Long> endNanos = new LinkedHashMap<>();

    Patience(LongSupplier clock) {
        this.clock = clock;
    }

    /// Completes in the first tick after this time, unless it is forgotten by then.
    synchronized CompletableFuture<Void> of(Duration timeout) {
        var over = new CompletableFuture<Void>();
        endNanos.put(over, clock.getAsLong() + timeout.toNanos());
        return over;
    }

    synchronized void forget(CompletableFuture<Void> call) {
        endNanos.remove(call);
    }

    void tick() {
        for (CompletableFuture<Void> call : overdue()) {
            forget(call);
            call.complete(null);
        }
    }

    private synchronized List<CompletableFuture<Void>> overdue() {
        long now = clock.getAsLong();
        return endNanos.entrySet().stream()
                .filter(each -> each.getValue() - now <= 0)
                .map(Map.Entry::getKey)
                .toList();
    }
}
