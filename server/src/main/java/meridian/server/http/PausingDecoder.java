package meridian.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;

/// Netty's decoder, made to stop at any point. Not reading the socket is too coarse, since one read can hold
/// thousands of them. Confined to the connection's thread.
final class PausingDecoder extends HttpRequestDecoder {
    /// What it tells the next handler.
    enum Event {
        /// Bytes have come, which may not yet make a request's head.
        BYTES,
        /// Bytes have come and wait, since it is paused: see [#heldBytes].
        HELD,
        /// The caller has closed its side, and all that it sent has been passed on.
        END
    }

    /// Of one request, with its trailers. Each takes over 100 bytes of memory, however short it is.
    static final int MAX_HEADERS = 100;

    private int headers;
    private boolean paused;
    private boolean ended;
    private boolean discarding;
    private boolean hasDiscarded;

    PausingDecoder() {
        super(new HttpDecoderConfig().setMaxChunkSize(RequestReader.READ_BYTES));
    }

    void pause() {
        paused = true;
    }

    /// Must not be called from within a read.
    void resume(ChannelHandlerContext context) {
        paused = false;
        try {
            super.channelRead(context, Unpooled.EMPTY_BUFFER);
        } catch (Exception e) {
            context.fireExceptionCaught(e);
        }
        if (paused) return;
        if (ended) context.fireUserEventTriggered(Event.END);
        else context.channel().config().setAutoRead(true);
    }

    boolean isPaused() {
        return paused;
    }

    /// No further request will be read.
    void discardTheRest() {
        discarding = true;
    }

    boolean hasDiscarded() {
        return hasDiscarded;
    }

    /// A paused connection stops reading only once something waits, which spares the usual caller two system calls.
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        context.fireUserEventTriggered(Event.BYTES);
        super.channelRead(context, bytes);
        if (!paused || actualReadableBytes() == 0) return;
        context.channel().config().setAutoRead(false);
        context.fireUserEventTriggered(Event.HELD);
    }

    /// Usually one read at most. But the socket is read to its end once the caller has closed its side, paused or not.
    int heldBytes() {
        return actualReadableBytes();
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) throws Exception {
        headers = 0;
        return super.createMessage(initialLine);
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++headers > MAX_HEADERS) throw new TooLongHttpHeaderException("too many headers");
        return super.splitHeaderName(line, start, length);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) throws Exception {
        if (discarding) {
            hasDiscarded = true;
            in.skipBytes(in.readableBytes());
        } else if (!paused) {
            super.decode(context, in, out);
        }
    }

    /// The inherited version asks for more whenever a read gave no message.
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
        context.fireChannelReadComplete();
    }

    /// The inherited version drops what is held when the input ends.
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (!(event instanceof ChannelInputShutdownEvent)) return;
        ended = true;
        if (!paused) context.fireUserEventTriggered(Event.END);
    }
}
