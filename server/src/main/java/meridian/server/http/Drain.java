package meridian.server.http;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import meridian.transport.io.IoThreads;

/// Ends the connections of a server that is stopping, so that every request which has begun to come gets an answer.
/// The last on each connection says `Connection: close`. A call that outlasts its time is answered 503.
final class Drain {
    /// An idle connection stays this long, since a request may be on its way. An answer has as long to leave.
    private static final Duration GRACE = Duration.ofMillis(200);

    /// A read may be waiting for news, and can be made elsewhere.
    private static final Duration FOR_READS = Duration.ofSeconds(1);

    /// The port stays open at least this long, for callers that the kernel holds until they speak.
    private static final Duration FOR_THE_SILENT = GRACE.dividedBy(4);

    private static final Duration LULL = Duration.ofMillis(2);

    private final long beganNanos = System.nanoTime();
    private final Duration limit;

    Drain(Duration limit) {
        this.limit = limit;
    }

    Duration longest() {
        return limit.plus(GRACE);
    }

    /// Closing a port resets the connections in the kernel's queue, whose callers may have sent their requests. Callers
    /// that one block has answered come back together, so it waits for a gap between them.
    void closeInALull(Channel listener, LongSupplier nanosSinceLastCaller) {
        Runnable look = () -> {
            boolean isOverdue =
                    System.nanoTime() - beganNanos > GRACE.minus(FOR_THE_SILENT).toNanos();
            if (isOverdue || nanosSinceLastCaller.getAsLong() > LULL.toNanos()) IoThreads.hangUp(listener);
        };
        Future<?> looks = listener.eventLoop()
                .scheduleWithFixedDelay(look, FOR_THE_SILENT.toNanos(), LULL.toNanos() / 2, TimeUnit.NANOSECONDS);
        var _ = listener.closeFuture().addListener(_ -> looks.cancel(false));
    }

    /// Any thread may call it, also twice for one connection.
    void end(Channel channel) {
        IoThreads.execute(channel.eventLoop(), () -> {
            RequestReader reader = channel.pipeline().get(RequestReader.class);
            if (reader == null) return;
            reader.drain();
            Future<?> looks = channel.eventLoop()
                    .scheduleWithFixedDelay(
                            () -> look(reader), GRACE.toNanos(), GRACE.toNanos() / 4, TimeUnit.NANOSECONDS);
            var _ = channel.closeFuture().addListener(_ -> looks.cancel(false));
        });
    }

    private void look(RequestReader reader) {
        long nanos = System.nanoTime() - beganNanos;
        reader.closeIfIdle();
        for (Exchange exchange : reader.waiting()) {
            if (exchange.isRead() && nanos >= Math.min(FOR_READS.toNanos(), limit.toNanos()))
                exchange.giveUp(new HttpError(503, "unavailable", "the server is stopping; ask another"));
            else if (nanos >= limit.toNanos())
                exchange.giveUp(new HttpError(503, "unavailable", "the server is stopping, so the outcome is unknown"));
        }
    }
}
