package meridian.server.http;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Lets a few calls run at once, and the others follow in the order in which they came. Waiting takes no thread.
public final class Turns {
    private static final class Waiter {
        final CompletableFuture<Boolean> hasTurn = new CompletableFuture<>();
    }

    // Guarded by this.
    private final SequencedSet<Waiter> waiting = new LinkedHashSet<>();
    private int free;

    public Turns(int atOnce) {
        this.free = atOnce;
    }

    /// Says whether a turn came in time. If so, it must be [given back][#giveBack].
    public synchronized CompletableFuture<Boolean> take(Duration patience) {
        if (free > 0) {
            free--;
            return CompletableFuture.completedFuture(true);
        }
        var waiter = new Waiter();
        waiting.add(waiter);
        return waiter.hasTurn
                .completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS)
                .whenComplete((_, _) -> forget(waiter));
    }

    public void giveBack() {
        var next = nextOrFree();
        while (next != null && !next.hasTurn.complete(true)) next = nextOrFree();
    }

    private synchronized @Nullable Waiter nextOrFree() {
        if (!waiting.isEmpty()) return waiting.removeFirst();
        free++;
        return null;
    }

    private synchronized void forget(Waiter waiter) {
        waiting.remove(waiter);
    }
}
