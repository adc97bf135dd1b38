package meridian.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import meridian.transport.io.IoThreads;

/// Ends the connections of a server that is stopping, so that every request which has begun to come gets an answer.
/// The last on each connection says `Connection: close`. A call that outlasts its time is answered 503.
final class Drain {
    private static final System.Logger LOG = System.getLogger(Drain.class.getName());

    /// An idle connection stays this long, since a request may be on its way. An answer has as long to leave.
    private static final Duration GRACE = Duration.ofMillis(200);

    /// A read may be waiting for news, and can be made elsewhere.
    private static final Duration FOR_READS = Duration.ofSeconds(1);

    /// For handshakes that are under way, and for callers that the kernel holds until they speak.
    private static final Duration FOR_THE_LAST_CALLERS = Duration.ofMillis(150);

    private static final int SOL_SOCKET = 1;
    private static final ChannelOption<Integer> INTERFACE =
            new IntegerUnixChannelOption("SO_BINDTOIFINDEX", SOL_SOCKET, 62);
    private static final int NO_SUCH_INTERFACE = Integer.MAX_VALUE;
    private static final Duration LULL = Duration.ofMillis(2);

    private final long beganNanos = System.nanoTime();
    private final Duration limit;

    Drain(Duration limit) {
        this.limit = limit;
    }

    Duration longest() {
        return limit.plus(GRACE);
    }

    /// Closing a port resets the connections in the kernel's queue, whose callers may have sent their requests.
    /// So it is first tied to a device that does not exist. Linux then refuses new callers, and keeps the queue.
    ///
    /// @param callers how many have been accepted so far
    void closeOnceEmpty(Channel listener, LongSupplier callers) {
        try {
            listener.config().setOption(INTERFACE, NO_SUCH_INTERFACE);
        } catch (ChannelException e) {
            LOG.log(Level.WARNING, "callers that connect just now may be reset: " + e.getMessage());
        }
        after(FOR_THE_LAST_CALLERS, listener, () -> closeUnlessOneComes(listener, callers));
    }

    private static void closeUnlessOneComes(Channel listener, LongSupplier callers) {
        long before = callers.getAsLong();
        after(LULL, listener, () -> {
            if (callers.getAsLong() == before) IoThreads.hangUp(listener);
            else closeUnlessOneComes(listener, callers);
        });
    }

    private static void after(Duration pause, Channel channel, Runnable task) {
        var _ = channel.eventLoop().schedule(task, pause.toNanos(), TimeUnit.NANOSECONDS);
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
