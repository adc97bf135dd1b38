package meridian.testkit.load.drive;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.transport.io.IoThreads;
import org.jspecify.annotations.Nullable;

/// Keep-alive connections to one server, each with one request at a time. It is built on Netty because a load
/// generator must cost less than the server that it measures.
public final class HttpConnections {
    private static final int MAX_RESPONSE_BYTES = 16 << 20;
    private static final int SILENCE_SECONDS = 20;
    private static final long REDIAL_AFTER_NANOS = 100_000_000;

    /// A handshake costs as much as a hundred requests. Without this limit one pause sets off thousands of them, and
    /// they prolong it.
    private static final int MAX_DIALLING = 4;

    private static final int WARM = 8;

    private final Supplier<EventLoop> threads;
    private final URI server;
    private final String authorization;
    private final @Nullable SslContext tls;
    private final int limit;
    private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();
    private final AtomicInteger busy = new AtomicInteger();
    private final AtomicInteger open = new AtomicInteger();
    private final AtomicInteger dialling = new AtomicInteger();
    private volatile long redialNanos = System.nanoTime();
    private volatile boolean hasFailedToDial;
    private volatile long failedNanos;
    private long warmedNanos = System.nanoTime();

    /// @param threads gives the thread of each new connection
    public HttpConnections(Supplier<EventLoop> threads, Entry gateway, @Nullable SslContext tls, int limit) {
        this.threads = threads;
        this.server = URI.create(gateway.url());
        this.authorization = "Bearer " + gateway.token();
        this.tls = tls;
        this.limit = limit;
    }

    /// Null if there is no certificate, as on loopback.
    public static @Nullable SslContext trusting(Optional<Path> certificate) throws IOException {
        if (certificate.isEmpty()) return null;
        return SslContextBuilder.forClient()
                .trustManager(certificate.get().toFile())
                .build();
    }

    /// Whether a request would leave at once, with no handshake.
    public boolean hasIdle() {
        return !idle.isEmpty();
    }

    /// Whether the last connection that [#keepOpen] tried was refused.
    public boolean hasFailedToDial() {
        return hasFailedToDial;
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
        keepOpen(WARM, 1);
    }

    /// Opens connections ahead of their use, until there are so many.
    public void keepOpen(int wanted, int atOnce) {
        if (hasFailedToDial && System.nanoTime() - failedNanos < REDIAL_AFTER_NANOS) return;
        for (int more = Math.min(wanted - open.get(), (hasFailedToDial ? 1 : atOnce) - dialling.get());
                more > 0;
                more--) {
            var connection = new Connection();
            connection.whenReady(isReady -> {
                failedNanos = System.nanoTime();
                hasFailedToDial = !isReady;
                if (isReady) idle.addLast(connection);
            });
        }
    }

    public FullHttpRequest request(HttpMethod method, String path, CharSequence type, ByteBuf content) {
        var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, content);
        request.headers()
                .set(HttpHeaderNames.HOST, server.getAuthority())
                .set(HttpHeaderNames.AUTHORIZATION, authorization)
                .set(HttpHeaderNames.CONTENT_TYPE, type)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, content.readableBytes());
        return request;
    }

    /// Calls `listener` once, on a socket thread, with null if no response came. The response is valid in that call.
    public void send(FullHttpRequest request, Consumer<@Nullable FullHttpResponse> listener) {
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
            open.incrementAndGet();
            Bootstrap dialler = IoThreads.dialler(threads.get(), this::setUp);
            connected = dialler.connect(server.getHost(), server.getPort());
            connected.addListener(dialled -> {
                if (dialled.isSuccess()) connected.channel().closeFuture().addListener(_ -> open.decrementAndGet());
                else open.decrementAndGet();
            });
            whenReady(_ -> dialling.decrementAndGet());
        }

        /// The listener hears whether it has connected and shaken hands.
        void whenReady(Consumer<Boolean> listener) {
            connected.addListener(dialled -> {
                SslHandler handshake =
                        dialled.isSuccess() ? connected.channel().pipeline().get(SslHandler.class) : null;
                Future<?> last = handshake == null ? connected : handshake.handshakeFuture();
                last.addListener(done ->
                        listener.accept(done.isSuccess() && connected.channel().isActive()));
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
            if (HttpUtil.isKeepAlive(response)) idle.addFirst(this);
            finish(response);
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
