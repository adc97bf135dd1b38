package meridian.node.platform;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/// Numbered parts that the caller and a pool of threads take in order. Unlike a parallel stream, it starts part 0 at
/// once, so a long one belongs there, and it never waits for a thread that has yet to wake.
public final class SharedWork {
    /// Not the common pool, whose threads forget their thread-local hashers whenever they run out of work.
    private static final ForkJoinPool POOL =
            new ForkJoinPool(Math.max(1, Runtime.getRuntime().availableProcessors() - 1));

    private final int parts;
    private final IntConsumer part;
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicInteger unfinished;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();

    private SharedWork(int parts, IntConsumer part) {
        this.parts = parts;
        this.part = part;
        this.unfinished = new AtomicInteger(parts);
    }

    /// Returns when every part is done, and then throws what the first to fail threw.
    public static void run(int parts, IntConsumer part) {
        if (parts == 0) return;
        var work = new SharedWork(parts, part);
        work.takeParts(POOL.getParallelism());
        work.finished.join();
        work.throwFailure();
    }

    /// Each thread wakes only the next, so there are no more of them than find a core in time.
    private void takeParts(int helpers) {
        int first = next.getAndIncrement();
        if (helpers > 0 && first + 1 < parts) POOL.execute(() -> takeParts(helpers - 1));
        for (int index = first; index < parts; index = next.getAndIncrement()) {
            try {
                part.accept(index);
            } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            }
            if (unfinished.decrementAndGet() == 0) finished.complete(null);
        }
    }

    private void throwFailure() {
        Throwable first = failure.get();
        if (first instanceof RuntimeException e) throw e;
        if (first instanceof Error e) throw e;
    }
}
