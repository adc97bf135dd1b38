package meridian.testkit.load.drive;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.URI;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// Keep-alive connections to one server, each with one request at a time. It is built on Netty because a load
/// generator must cost less than the server that it measures.
final class HttpConnections {
    private static final int MAX_RESPONSE_BYTES = 16 << 20;
    private static final int SILENCE_SECONDS = 20;
    private static final long REDIAL_AFTER_NANOS = 100_000_000;

    /// A handshake costs as much as a hundred requests. Without this limit one pause sets off thousands of them, and
    /// they prolong it.
    private static final int MAX_DIALLING = 4;

    private static final int WARM = 8;

    private final IoThreads threads;
    private final URI server;
    private final @Nullable SslContext tls;
    private final int limit;
    private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();
    private final AtomicInteger busy = new AtomicInteger();
    private final AtomicInteger dialling = new AtomicInteger();
    private volatile long redialNanos = System.nanoTime();
    private long warmedNanos = System.nanoTime();

    HttpConnections(IoThreads threads, URI server, @Nullable SslContext tls, int limit) {
        this.threads = threads;
        this.server = server;
        this.tls = tls;
        this.limit = limit;
    }

    boolean isFree() {
        return !idle.isEmpty()
                || (busy.get() < limit && dialling.get() < MAX_DIALLING && System.nanoTime() - redialNanos >= 0);
    }

    /// Keeps a few connections open, so that turning to this server costs no handshake.
    void keepWarm() {
        long now = System.nanoTime();
        if (now - warmedNanos < REDIAL_AFTER_NANOS) return;
        warmedNanos = now;
        if (dialling.get() > 0 || busy.get() + idle.size() >= WARM) return;
        var connection = new Connection();
        connection.connected.addListener(dialled -> {
            if (dialled.isSuccess()) idle.addLast(connection);
        });
    }

    /// Calls `listener` once, on a socket thread, with null if no response came. The response is valid in that call.
    void send(FullHttpRequest request, Consumer<@Nullable FullHttpResponse> listener) {
        busy.incrementAndGet();
        Connection connection = idle.pollFirst();
        (connection != null ? connection : new Connection()).send(request, listener);
    }

    private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final ChannelFuture connected;
        private @Nullable Consumer<@Nullable FullHttpResponse> waiting;

        private long sentNanos;

        Connection() {
            dialling.incrementAndGet();
            Bootstrap dialler = IoThreads.dialler(threads.next(), this::setUp);
            connected = dialler.connect(server.getHost(), server.getPort());
            connected.addListener(_ -> {
                SslHandler handshake = connected.channel().pipeline().get(SslHandler.class);
                if (handshake == null || !connected.isSuccess()) dialling.decrementAndGet();
                else handshake.handshakeFuture().addListener(_ -> dialling.decrementAndGet());
            });
        }

        private void setUp(Channel channel) {
            if (tls != null) {
                channel.pipeline().addLast(tls.newHandler(channel.alloc(), server.getHost(), server.getPort()));
            }
            channel.pipeline().addLast(new IdleStateHandler(SILENCE_SECONDS, 0, 0), new HttpClientCodec());
            channel.pipeline().addLast(new HttpObjectAggregator(MAX_RESPONSE_BYTES), this);
        }

        /// The listener of `connected` runs on the connection's thread, also when that future is long complete.
        void send(FullHttpRequest request, Consumer<@Nullable FullHttpResponse> listener) {
            connected.addListener(_ -> {
                waiting = listener;
                sentNanos = System.nanoTime();
                if (connected.channel().isActive()) {
                    connected.channel().writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
                    return;
                }
                if (!connected.isSuccess()) redialNanos = System.nanoTime() + REDIAL_AFTER_NANOS;
                request.release();
                finish(null);
            });
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            finish(response);
            idle.addFirst(this);
        }

        /// An idle connection stays, for the next burst.
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            boolean isOverdue = waiting != null && System.nanoTime() - sentNanos > SECONDS.toNanos(SILENCE_SECONDS);
            if (event instanceof IdleStateEvent && isOverdue) IoThreads.hangUp(context.channel());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            idle.remove(this);
            finish(null);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            IoThreads.hangUp(context.channel());
        }

        private void finish(@Nullable FullHttpResponse response) {
            Consumer<@Nullable FullHttpResponse> listener = waiting;
            if (listener == null) return;
            waiting = null;
            try {
                listener.accept(response);
            } finally {
                busy.decrementAndGet();
            }
        }
    }
}
