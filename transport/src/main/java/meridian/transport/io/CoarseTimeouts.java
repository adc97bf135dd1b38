package meridian.transport.io;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.Timer;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/// Time limits for futures that are many and nearly always in time. A [CompletableFuture]'s own wakes a thread when it
/// is set, and again when it is not needed. These wake none, and come up to a tick late.
public final class CoarseTimeouts {
    private static final long TICK_MS = 100;

    private static final Timer WHEEL =
            new HashedWheelTimer(new DefaultThreadFactory("timeouts", true), TICK_MS, TimeUnit.MILLISECONDS);

    private CoarseTimeouts() {}

    /// Returns the same future.
    ///
    /// @param ending completes it if it is late, on a thread that all share
    public static <T> CompletableFuture<T> limit(
            CompletableFuture<T> future, Duration time, Consumer<CompletableFuture<T>> ending) {
        if (future.isDone()) return future;
        Timeout timeout = WHEEL.newTimeout(_ -> ending.accept(future), time.toNanos(), TimeUnit.NANOSECONDS);
        var _ = future.whenComplete((_, _) -> timeout.cancel());
        return future;
    }
}
