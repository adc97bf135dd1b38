package meridian.server.http;

import io.netty.channel.Channel;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.server.http.Request.TimeLimit;

/// Ends a call whose handler cannot, as when the thread that keeps its timeout hangs on a disk.
final class Overdue {
    /// A handler that is well may end this much after its time.
    private static final long GRACE_NANOS = 500_000_000;

    private Overdue() {}

    static void watch(CompletableFuture<Response> answer, TimeLimit limit, Channel channel) {
        var wasHung = new AtomicBoolean();
        // When the whole process was paused, the handler's thread only seems to hang until it has had its turn.
        Runnable look = () -> {
            HttpError instead = limit.giveUp().get();
            if (wasHung.getAndSet(instead != null) && instead != null) answer.completeExceptionally(instead);
        };
        Future<?> looks = channel.eventLoop()
                .scheduleWithFixedDelay(look, limit.timeout().toNanos(), GRACE_NANOS, TimeUnit.NANOSECONDS);
        var _ = answer.whenComplete((_, _) -> looks.cancel(false));
    }

    /// A stream lets go of what it holds only when it runs.
    static void discard(Response late, Channel channel) {
        if (!(late.body() instanceof Response.Stream body)) return;
        PartyThreads.SPARE.execute(() -> {
            try {
                body.writeTo(new ChunkedOutput(channel, Duration.ZERO, false));
            } catch (IOException | RuntimeException _) {
                // Its first chunk has failed, as was meant.
            }
        });
    }
}
