package meridian.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import meridian.transport.io.Addresses;
import meridian.transport.io.IoThreads;
import meridian.transport.io.Tls;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// A listening HTTP server. Off loopback it starts only with TLS.
public final class HttpServer implements AutoCloseable {

    private final ChannelGroup connections = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final Routes routes;
    private final HttpLimits limits;
    private final @Nullable SslContext ssl;
    private final Channel listener;

    /// Starts to listen.
    ///
    /// @throws StartupException if it cannot listen, or may not
    public HttpServer(IoThreads threads, HttpSettings settings, HttpLimits limits, Routes routes) {
        InetSocketAddress address = Addresses.resolve(settings.listen());
        HttpSettings.Tls tls = settings.tls();
        if (tls == null && !settings.isLoopback()) {
            throw new StartupException("tls_required", address.getHostString() + " is not loopback, so it needs TLS");
        }
        this.routes = routes;
        this.limits = limits;
        this.ssl = tls == null ? null : load(tls);
        this.listener = threads.listen(address, this::accept);
    }

    private void accept(Channel channel) {
        if (connections.size() >= limits.connections()) {
            IoThreads.hangUp(channel);
            return;
        }
        connections.add(channel);
        if (ssl != null) channel.pipeline().addLast(ssl.newHandler(channel.alloc()));
        channel.pipeline()
                .addLast(new IdleStateHandler(true, 0, 0, limits.idleMillis(), TimeUnit.MILLISECONDS))
                .addLast(new HttpServerCodec())
                .addLast(new RequestReader(routes, limits, bufferedBytes, new ResponseWriter(channel)));
    }

    private static SslContext load(HttpSettings.Tls tls) {
        try {
            List<X509Certificate> chain = PemFiles.chain(tls.certificate());
            PrivateKey key =
                    PemFiles.key(tls.key(), chain.getFirst().getPublicKey().getAlgorithm());
            return SslContextBuilder.forServer(key, chain)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .keyStoreType(Tls.KEY_STORE_TYPE)
                    .build();
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new StartupException("bad_tls_files", "cannot load " + tls.certificate() + " and its key: " + e);
        }
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        connections.close().awaitUninterruptibly();
    }
}
