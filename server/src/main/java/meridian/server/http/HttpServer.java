package meridian.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import meridian.transport.io.Addresses;
import meridian.transport.io.IoThreads;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// A listening HTTP server. Off loopback it starts only with TLS.
public final class HttpServer implements AutoCloseable {
    private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private final Routes routes;
    private final HttpLimits limits;
    private final Shares shares;
    private final Lobby lobby;
    private final @Nullable ServerTls tls;

    /// Anyone can ask for a handshake, so their arithmetic stays off the threads that serve payments.
    private final Executor handshakes;

    private final Channel listener;
    private volatile @Nullable Drain drain;

    /// Starts to listen.
    ///
    /// @throws StartupException if it cannot listen, or may not
    public HttpServer(IoThreads threads, HttpSettings settings, HttpLimits limits, Routes routes) {
        this(threads, settings, limits, routes, Shares.openFileLimit());
    }

    HttpServer(IoThreads threads, HttpSettings settings, HttpLimits limits, Routes routes, long openFiles) {
        this(threads, settings.identity(), Addresses.resolve(settings.listen()), limits, routes, openFiles);
    }

    private HttpServer(
            IoThreads threads,
            @Nullable ServerIdentity identity,
            InetSocketAddress address,
            HttpLimits limits,
            Routes routes,
            long openFiles) {
        this.tls = identity == null ? null : new ServerTls(identity);
        this.routes = routes;
        this.limits = limits;
        this.shares = new Shares(limits, routes.parties(), openFiles);
        this.lobby = new Lobby(shares);
        this.handshakes = Shares.threads("http-handshakes", shares.lobbySeats());
        this.listener = threads.listen(address, port -> port.pipeline().addFirst(lobby), this::accept);
        // Linux then holds a new connection for up to a second until it speaks, so a caller that is slow to begin
        // does not use up its time in the lobby.
        listener.config().setOption(EpollChannelOption.TCP_DEFER_ACCEPT, 1);
    }

    /// A server for this process's own use, on any free port and without TLS.
    public static HttpServer onLoopback(IoThreads threads, HttpLimits limits, Routes routes) {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return new HttpServer(threads, null, address, limits, routes, Shares.openFileLimit());
    }

    public SocketAddress address() {
        return listener.localAddress();
    }

    public @Nullable ServerTls tls() {
        return tls;
    }

    private void accept(Channel channel) {
        connections.add(channel);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        CallerCertificate certificate = null;
        if (tls != null) {
            SSLEngine engine = tls.newEngine();
            channel.pipeline().addLast(new HalfClosingTls(engine, handshakes));
            certificate = new CallerCertificate(tls, engine);
        }
        var decoder = new PausingDecoder();
        channel.config().setRecvByteBufAllocator(decoder.readSizes());
        channel.pipeline()
                .addLast(decoder)
                .addLast(new RequestReader(routes, limits, shares, lobby, channel, decoder, certificate));
        Drain begun = drain;
        if (begun != null) begun.end(channel);
    }

    /// Stops listening, and ends each connection once its calls are answered: see [Drain]. It completes when none is
    /// left, within `limit` and a moment. Call it once, and [#close] afterwards.
    public CompletableFuture<Void> drain(Duration limit) {
        var begun = new Drain(limit);
        drain = begun;
        connections.forEach(begun::end);
        var drained = new CompletableFuture<Void>();
        // Those that were accepted last may still be on their way to their threads.
        var _ = listener.closeFuture().addListener(_ -> lobby.whenNoneIsOpen(() -> drained.complete(null)));
        listener.config().setOption(EpollChannelOption.TCP_DEFER_ACCEPT, 0);
        begun.closeOnceEmpty(listener, lobby::accepted);
        return drained.completeOnTimeout(null, begun.longest().toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        connections.close().awaitUninterruptibly();
    }
}
