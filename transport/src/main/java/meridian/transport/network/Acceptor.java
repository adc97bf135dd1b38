package meridian.transport.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.protocol.flow.Pacer;
import meridian.protocol.flow.TokenBucket;
import meridian.protocol.wire.Reader;
import meridian.transport.io.IoThreads;
import meridian.transport.loop.ThreadLoop;

/// Listens, and lets strangers try a handshake. They stay on the lobby's threads until they have proved who they are,
/// and their addresses share the lobby's room and its rate of handshakes fairly.
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close.
final class Acceptor implements AutoCloseable {
    static final int MAX_UNAUTHENTICATED = 2048;

    private static final int PREAMBLE_SECONDS = 3;

    /// The burst lets every peer of a large consortium connect at once.
    private static final int HANDSHAKES_PER_SECOND = 250;

    private static final Duration HANDSHAKE_BURST = Duration.ofSeconds(8);
    private static final Duration MAX_HANDSHAKE_WAIT = Duration.ofSeconds(5);

    private final Endpoint endpoint;
    private final Callers callers;
    private final Commons<Object, Channel> unauthenticated = new Commons<>(MAX_UNAUTHENTICATED, IoThreads::hangUp);
    private final ThreadLoop door = new ThreadLoop("door");
    private final Pacer<Object> handshakes = new Pacer<>(
            door,
            new TokenBucket(HANDSHAKES_PER_SECOND, HANDSHAKE_BURST, door.nanoTime()),
            MAX_UNAUTHENTICATED,
            MAX_HANDSHAKE_WAIT);
    private final Channel listener;

    Acceptor(Endpoint endpoint, Callers callers, InetSocketAddress address) {
        this.endpoint = endpoint;
        this.callers = callers;
        try {
            this.listener = endpoint.threads().lobby().listen(address, this::accept);
        } catch (RuntimeException e) {
            door.close();
            throw e;
        }
    }

    private void accept(Channel channel) {
        if (!endpoint.isRunning() || !(channel.remoteAddress() instanceof InetSocketAddress remote)) {
            IoThreads.hangUp(channel);
            return;
        }
        var stranger = new Stranger(channel, originOf(remote.getAddress()));
        unauthenticated.hold(stranger.origin, channel, 1);
        channel.pipeline().addLast(stranger);
        var deadline = channel.eventLoop().schedule(stranger::giveUp, PREAMBLE_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> {
            deadline.cancel(false);
            stranger.leave();
        });
    }

    /// One IPv6 host can use a whole /64.
    private static Object originOf(InetAddress address) {
        return address instanceof Inet6Address
                ? ByteBuffer.wrap(address.getAddress()).getLong()
                : address;
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        door.close();
    }

    /// Reads a caller's [Preamble], and nothing more until it is the caller's turn.
    private final class Stranger extends ByteToMessageDecoder {
        private final Channel channel;
        private final Object origin;
        private boolean introduced;

        Stranger(Channel channel, Object origin) {
            this.channel = channel;
            this.origin = origin;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
            if (introduced || in.readableBytes() < Preamble.BYTES) return;
            var bytes = new byte[Preamble.BYTES];
            in.readBytes(bytes);
            Preamble preamble = Reader.decode(bytes, Preamble::read);
            introduced = true;
            channel.config().setAutoRead(false);
            door.post(() -> {
                Runnable turnAway = () -> IoThreads.hangUp(channel);
                if (!handshakes.submit(origin, () -> admit(preamble), turnAway)) turnAway.run();
            });
        }

        private long admit(Preamble preamble) {
            if (!channel.isOpen()) return 0;
            IoThreads.execute(channel.eventLoop(), () -> {
                if (!channel.isOpen()) return;
                Connection.accept(
                        endpoint, channel, preamble, () -> callers.owner(preamble.lane(), channel, this::leave));
                channel.pipeline().remove(this); // This passes on the bytes that came behind the preamble.
                channel.config().setAutoRead(true);
            });
            return 1;
        }

        void giveUp() {
            if (!introduced) IoThreads.hangUp(channel);
        }

        void leave() {
            unauthenticated.hold(origin, channel, 0);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            // The inherited version would read on while the caller waits for its turn.
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            IoThreads.hangUp(channel);
        }
    }
}
