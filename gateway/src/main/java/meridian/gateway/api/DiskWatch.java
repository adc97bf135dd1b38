package meridian.gateway.api;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.server.http.HttpError;
import org.jspecify.annotations.Nullable;

/// Ends the calls that wait for a bank's disk while that hangs. A report may rightly take hours, so no timeout could
/// tell. The disk is tried meanwhile with a file of no use.
final class DiskWatch {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Runnable probe;
    private final long patienceNanos;

    // Guarded by this.
    private @Nullable Thread probing;
    private long probedNanos;

    DiskWatch(Path folder) {
        this(() -> touch(folder), PATIENCE);
    }

    DiskWatch(Runnable probe, Duration patience) {
        this.probe = probe;
        patienceNanos = patience.toNanos();
    }

    static HttpError failed(String how) {
        return new HttpError(503, "disk_failed", "the gateway's disk has failed: " + how);
    }

    /// @param late gets a result that came only after its caller was turned away
    <T> CompletableFuture<T> whileItWorks(Supplier<CompletableFuture<T>> work, Consumer<T> late) {
        if (hangs()) throw failed("it hangs");
        var answer = new CompletableFuture<T>();
        var _ = work.get().whenComplete((value, failure) -> {
            if (failure != null) answer.completeExceptionally(failure);
            else if (!answer.complete(value)) late.accept(value);
        });
        lookLater(answer);
        return answer;
    }

    private void lookLater(CompletableFuture<?> answer) {
        CompletableFuture.delayedExecutor(patienceNanos / 5, TimeUnit.NANOSECONDS)
                .execute(() -> {
                    if (hangs()) answer.completeExceptionally(failed("it hangs"));
                    if (answer.isDone()) return;
                    probeUnlessUnderWay();
                    lookLater(answer);
                });
    }

    private synchronized boolean hangs() {
        return probing != null && probing.isAlive() && System.nanoTime() - probedNanos > patienceNanos;
    }

    private synchronized void probeUnlessUnderWay() {
        if (probing != null && probing.isAlive()) return;
        probedNanos = System.nanoTime();
        probing = Thread.ofPlatform().name("disk-probe").daemon().start(probe);
    }

    private static void touch(Path folder) {
        try {
            Files.newByteChannel(
                            folder.resolve("probe"),
                            StandardOpenOption.CREATE,
                            StandardOpenOption.WRITE,
                            StandardOpenOption.DELETE_ON_CLOSE)
                    .close();
        } catch (IOException _) {
            // A disk that fails does not hang, and the work itself names the failure.
        }
    }
}
