package meridian.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/// A response body as a blocking stream. At most one chunk is in flight while the next is filled.
final class ChunkedOutput extends OutputStream {
    private static final int CHUNK_BYTES = 128 * 1024;

    /// Memory follows the answer, since a small one is charged little and may wait long.
    private static final int FIRST_BYTES = 4096;

    private final Channel channel;
    private final Duration idle;
    private final boolean isWanted;
    private byte[] chunk = new byte[FIRST_BYTES];
    private int filled;
    private ChannelFuture inFlight;
    private @Nullable LongFunction<byte[]> heldHead;
    private boolean isFramed = true;
    private long measuredBytes = ResponseHead.UNTOLD;
    private long bytesLeft = Long.MAX_VALUE;

    /// It fails if the caller takes no chunk for `idle`, and at the first if the body is not wanted.
    ChunkedOutput(Channel channel, Duration idle, boolean isWanted) {
        this.idle = idle;
        this.isWanted = isWanted;
        this.channel = channel;
        this.inFlight = channel.newSucceededFuture();
    }

    static ByteBuf lastChunk() {
        return Unpooled.copiedBuffer("0\r\n\r\n", US_ASCII);
    }

    /// For HTTP/1.0, which has no chunks. The head leaves with the first bytes, so that the body can still be
    /// [measured][#measure].
    ///
    /// @param head is given the body's length, or [ResponseHead#UNTOLD]
    void sendUnframed(LongFunction<byte[]> head) {
        heldHead = head;
        isFramed = false;
    }

    /// If the head is still held, it gets the length of what `trial` writes.
    void measure(Response.Stream trial) throws IOException {
        if (heldHead == null) return;
        bytesLeft = filled;
        trial.writeTo(new OutputStream() {
            @Override
            public void write(int value) {
                bytesLeft++;
            }

            @Override
            public void write(byte[] source, int offset, int length) throws IOException {
                if (!channel.isActive()) throw new IOException("the caller left");
                bytesLeft += length;
            }
        });
        measuredBytes = bytesLeft;
    }

    @Override
    public void write(int value) throws IOException {
        makeRoom();
        chunk[filled++] = (byte) value;
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, source.length);
        for (int done = 0; done < length; ) {
            makeRoom();
            int step = Math.min(length - done, chunk.length - filled);
            System.arraycopy(source, offset + done, chunk, filled, step);
            filled += step;
            done += step;
        }
    }

    private void makeRoom() throws IOException {
        if (filled == CHUNK_BYTES) flush();
        else if (filled == chunk.length) chunk = Arrays.copyOf(chunk, 2 * filled);
    }

    @Override
    public void flush() throws IOException {
        if (filled > bytesLeft) throw new IOException("the body is longer than it was measured to be");
        if (heldHead != null) inFlight = channel.writeAndFlush(Unpooled.wrappedBuffer(heldHead.apply(measuredBytes)));
        heldHead = null;
        if (filled == 0) return;
        if (!isWanted) throw new IOException("nobody wants the body");
        if (!inFlight.awaitUninterruptibly(idle.toMillis())) throw new IOException("the caller does not read");
        if (!inFlight.isSuccess()) throw new IOException("the caller left", inFlight.cause());
        inFlight = channel.writeAndFlush(isFramed ? framed() : Unpooled.copiedBuffer(chunk, 0, filled));
        bytesLeft -= filled;
        filled = 0;
    }

    private ByteBuf framed() {
        byte[] size = (Integer.toHexString(filled) + "\r\n").getBytes(US_ASCII);
        return Unpooled.buffer(size.length + filled + 2)
                .writeBytes(size)
                .writeBytes(chunk, 0, filled)
                .writeByte('\r')
                .writeByte('\n');
    }
}
