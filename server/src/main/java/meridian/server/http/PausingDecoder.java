package meridian.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Netty's decoder, made to stop at any point. Not reading the socket is too coarse, since one read can hold
/// thousands of them. Confined to the connection's thread.
///
/// A body of known length is read in large pieces, since a read costs more than its bytes. What has been read of it is
/// passed on even in a pause, so those pieces are never held.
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

    /// The most that one read brings of a body of known length.
    static final int BODY_READ_BYTES = 128 << 10;

    private @Nullable KnownHead known;
    private byte @Nullable [] latestHead;
    private boolean isAtStart = true;
    private int headers;
    private long bodyBytesLeft;
    private boolean paused;
    private boolean ended;
    private boolean discarding;
    private boolean hasDiscarded;

    PausingDecoder() {
        super(new HttpDecoderConfig().setMaxChunkSize(BODY_READ_BYTES));
    }

    /// Has the channel make one read in each round of its thread, of the size that suits what comes next.
    RecvByteBufAllocator readSizes() {
        return new DefaultMaxMessagesRecvByteBufAllocator() {
            @Override
            public ExtendedHandle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public int guess() {
                        return Math.clamp(paused ? 0 : bodyBytesLeft, RequestReader.READ_BYTES, BODY_READ_BYTES);
                    }
                };
            }
        };
    }

    /// The head that was decoded last is sound, and means this. From now on a request that repeats it, and has come
    /// whole, is passed on as one [KnownHead.Repeat].
    void know(Head head) {
        KnownHead next = latestHead == null ? null : KnownHead.of(latestHead, head);
        if (next != null) known = next;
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
        bodyBytesLeft = 0;
    }

    boolean hasDiscarded() {
        return hasDiscarded;
    }

    /// A paused connection stops reading only once something waits, which spares the usual caller two system calls.
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
        context.fireUserEventTriggered(Event.BYTES);
        super.channelRead(context, bytes);
        if (!paused || (actualReadableBytes() == 0 && bodyBytesLeft == 0)) return;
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
        } else if (!paused || bodyBytesLeft > 0) {
            KnownHead.Repeat repeat = isAtStart && known != null ? known.takeFrom(in) : null;
            if (repeat != null) {
                out.add(repeat);
                return;
            }
            int before = out.size();
            int from = in.readerIndex();
            super.decode(context, in, out);
            if (isAtStart) {
                // Only a head that came in one piece, and has a body to follow, is worth knowing.
                int bytes = in.readerIndex() - from;
                boolean isKept = out.size() == before + 1 && bytes <= KnownHead.MAX_BYTES;
                latestHead = isKept ? ByteBufUtil.getBytes(in, from, bytes) : null;
                isAtStart = false;
            }
            for (int i = before; i < out.size(); i++) count(out.get(i));
        }
    }

    private void count(Object part) {
        if (part instanceof LastHttpContent) {
            isAtStart = true;
            bodyBytesLeft = 0;
        } else if (part instanceof HttpContent content) {
            bodyBytesLeft = Math.max(0, bodyBytesLeft - content.content().readableBytes());
        } else if (part instanceof HttpMessage head && head.decoderResult().isSuccess()) {
            bodyBytesLeft = HttpUtil.isTransferEncodingChunked(head) ? 0 : HttpUtil.getContentLength(head, 0L);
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
