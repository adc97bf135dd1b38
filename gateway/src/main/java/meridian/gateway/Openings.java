package meridian.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// Opens the banks of a process a few at a time. One that takes long, as with a restore or a hung disk, makes room for
/// the next.
final class Openings {
    private static final int AT_ONCE = 8;
    private static final Duration TURN = Duration.ofSeconds(2);

    private Openings() {}

    /// Begins them in order, and once all have ended returns the failure of the first that failed.
    static @Nullable Throwable runAll(List<Runnable> openings) {
        var turns = new Semaphore(AT_ONCE);
        var all = new ArrayList<Future<?>>();
        try (var threads = Executors.newCachedThreadPool()) {
            for (Runnable opening : openings) {
                turns.acquireUninterruptibly();
                var done = CompletableFuture.runAsync(opening, threads);
                all.add(done);
                var _ = done.copy()
                        .orTimeout(TURN.toMillis(), TimeUnit.MILLISECONDS)
                        .whenComplete((_, _) -> turns.release());
            }
        }
        return all.stream()
                .filter(each -> each.state() == Future.State.FAILED)
                .map(Future::exceptionNow)
                .findFirst()
                .orElse(null);
    }
}
