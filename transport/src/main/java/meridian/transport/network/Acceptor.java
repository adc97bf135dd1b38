package meridian.transport.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import meridian.protocol.wire.Reader;
import meridian.transport.io.IoThreads;

/// Listens, reads each connection's [Preamble], and moves the connection to a thread of its lane.
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the channel's close.
final class Acceptor implements AutoCloseable {
    private static final int MAX_UNAUTHENTICATED = 2048;
    private static final int PREAMBLE_SECONDS = 10;

    private final Endpoint endpoint;
    private final Callers callers;
    private final SequencedSet<Channel> unauthenticated = new LinkedHashSet<>();
    private final Channel listener;

    Acceptor(Endpoint endpoint, Callers callers, InetSocketAddress address) {
        this.endpoint = endpoint;
        this.callers = callers;
        this.listener = endpoint.threads().lobby().listen(address, this::accept);
    }

    private void accept(Channel channel) {
        if (!endpoint.isRunning()) {
            IoThreads.hangUp(channel);
            return;
        }
        admit(channel);
        channel.closeFuture().addListener(_ -> release(channel));
        var reader = new PreambleReader();
        channel.pipeline().addLast(reader);
        channel.eventLoop().schedule(() -> reader.giveUp(channel), PREAMBLE_SECONDS, TimeUnit.SECONDS);
    }

    /// The oldest makes room, so that idle sockets cannot keep real peers out.
    private synchronized void admit(Channel channel) {
        unauthenticated.add(channel);
        if (unauthenticated.size() > MAX_UNAUTHENTICATED) IoThreads.hangUp(unauthenticated.removeFirst());
    }

    private synchronized void release(Channel channel) {
        unauthenticated.remove(channel);
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
    }

    private final class PreambleReader extends ByteToMessageDecoder {
        private boolean done;

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
            if (done || in.readableBytes() < Preamble.BYTES) return;
            var bytes = new byte[Preamble.BYTES];
            in.readBytes(bytes);
            Preamble preamble = Reader.decode(bytes, Preamble::read);
            done = true;
            Channel channel = context.channel();
            channel.config().setAutoRead(false);
            EventLoop thread = endpoint.threads().next(preamble.lane(), preamble.fromGateway());
            channel.deregister()
                    .addListener(_ -> thread.register(channel).addListener(moved -> {
                        // The caller may hang up while its connection is between the two threads.
                        if (moved.isSuccess() && channel.isOpen()) handOver(channel, preamble);
                        else IoThreads.hangUp(channel);
                    }));
        }

        private void handOver(Channel channel, Preamble preamble) {
            var owner = callers.owner(preamble.lane(), channel, () -> release(channel));
            Connection.start(endpoint, channel, preamble.lane(), false, owner);
            channel.pipeline().remove(this); // This passes on the bytes that came behind the preamble.
            channel.config().setAutoRead(true);
        }

        void giveUp(Channel channel) {
            if (!done) IoThreads.hangUp(channel);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            // The inherited version would ask for more while the channel is between two threads.
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            IoThreads.hangUp(context.channel());
        }
    }
}
