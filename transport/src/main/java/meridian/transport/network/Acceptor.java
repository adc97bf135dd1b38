package meridian.transport.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.Lane;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.transport.io.IoThreads;
import meridian.transport.loop.ThreadLoop;

/// Listens, and lets strangers try a handshake. They stay on the lobby's threads until they have proved who they are,
/// and their addresses share the lobby's room fairly. The [Door] gives them their turns.
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close.
final class Acceptor implements AutoCloseable {
    /// Unless the roster's own callers are more.
    static final int MAX_UNAUTHENTICATED = 2048;

    /// A writer and a spare, on three lanes.
    private static final int CONNECTIONS_OF_A_BANK = 6;

    private static final int PREAMBLE_SECONDS = 3;

    private final Endpoint endpoint;
    private final Callers callers;
    private final Commons<Object, Channel> unauthenticated = new Commons<>(this::room, IoThreads::hangUp);
    private final ThreadLoop loop = new ThreadLoop("door");
    private final Door door = new Door(loop);
    private final Channel listener;

    Acceptor(Endpoint endpoint, Callers callers, InetSocketAddress address) {
        this.endpoint = endpoint;
        this.callers = callers;
        try {
            this.listener = endpoint.threads().lobby().listen(address, this::accept);
        } catch (RuntimeException e) {
            loop.close();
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

    /// All of them call at once when this node restarts or takes a seat.
    private long room() {
        Roster roster = endpoint.directory().roster();
        int expected = CONNECTIONS_OF_A_BANK * roster.banks().size()
                + Lane.values().length * roster.nodes().size();
        return Math.max(MAX_UNAUTHENTICATED, expected);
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
        loop.close();
    }

    /// Reads a caller's [Preamble], and nothing more until it is the caller's turn.
    private final class Stranger extends ByteToMessageDecoder {
        private final Channel channel;
        private final Object origin;
        private boolean introduced;
        private boolean isKnown;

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
            loop.post(() -> door.knock(origin, preamble, new Turn(preamble)));
        }

        private final class Turn implements Door.Caller {
            private final Preamble preamble;

            Turn(Preamble preamble) {
                this.preamble = preamble;
            }

            @Override
            public boolean isWaiting() {
                return channel.isOpen();
            }

            @Override
            public void begin() {
                IoThreads.execute(channel.eventLoop(), () -> {
                    loop.post(door::begun);
                    if (channel.isOpen()) admit(preamble);
                });
            }

            @Override
            public void turnAway() {
                IoThreads.hangUp(channel);
            }
        }

        private void admit(Preamble preamble) {
            Connection.accept(endpoint, channel, preamble, () -> callers.owner(preamble.lane(), channel, this::proved));
            channel.pipeline().remove(this); // This passes on the bytes that came behind the preamble.
            channel.config().setAutoRead(true);
        }

        /// Runs for each of the connection's streams, on a thread that must not wait for the lobby's lock.
        private void proved(Peer peer) {
            if (isKnown) return;
            isKnown = true;
            loop.post(() -> {
                leave();
                door.proved(peer);
            });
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
