package meridian.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import meridian.transport.io.IoThreads;

/// Netty's TLS, for callers that close their side and then wait for their answers. The next handler learns of that by
/// a [ChannelInputShutdownEvent], after all that was sent. With the JDK's engine, Netty decodes one record at a time.
final class HalfClosingTls extends SslHandler {
    /// The first byte of a record. TLS 1.3 hides both kinds once the handshake is over.
    private static final byte ALERT = 21;

    private static final byte HANDSHAKE = 22;

    private boolean hasEnded;

    HalfClosingTls(SSLEngine engine, Executor handshakes) {
        super(engine, handshakes);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        super.handlerAdded(context);
        var _ = sslCloseFuture().addListener(closed -> {
            if (closed.isSuccess()) end(context);
        });
    }

    /// The JDK's ciphers work only on arrays, and would make new ones for each record that lies outside the heap.
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        var read = (ByteBuf) message;
        ByteBuf onHeap = context.alloc().heapBuffer(read.readableBytes()).writeBytes(read);
        read.release();
        super.channelRead(context, onHeap);
    }

    /// In TLS 1.2 the engine would end both directions at an alert, and would take a second handshake.
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws SSLException {
        if (handshakeFuture().isSuccess() && in.isReadable()) {
            byte kind = in.getByte(in.readerIndex());
            if (kind == ALERT) end(context);
            if (kind == HANDSHAKE && !hasEnded) throw new SSLException("renegotiation is not allowed");
        }
        if (hasEnded) in.skipBytes(in.readableBytes());
        else super.decode(context, in, out);
    }

    /// The inherited version drops the records that wait behind a step of the handshake.
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (event instanceof ChannelInputShutdownEvent) {
            var _ = handshakeFuture()
                    .addListener(_ -> IoThreads.execute(context.channel().eventLoop(), () -> end(context)));
        } else {
            super.userEventTriggered(context, event);
        }
    }

    /// A socket that is set to reset is in the middle of a body, and a goodbye would tell the caller that this is
    /// whole.
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) throws Exception {
        Channel channel = context.channel();
        if (channel.isActive() && channel.config().getOption(ChannelOption.SO_LINGER) == 0) {
            var _ = context.close(promise);
        } else {
            super.close(context, promise);
        }
    }

    private void end(ChannelHandlerContext context) {
        if (hasEnded) return;
        hasEnded = true;
        IoThreads.execute(
                context.channel().eventLoop(),
                () -> context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE));
    }
}
