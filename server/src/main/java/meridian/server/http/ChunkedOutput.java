package meridian.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;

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

    /// It fails if the caller takes no chunk for `idle`, and at the first if the body is not wanted.
    ChunkedOutput(Channel channel, Duration idle, boolean isWanted) {
        this.idle = idle;
        this.isWanted = isWanted;
        this.channel = channel;
        this.inFlight = channel.newSucceededFuture();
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
        if (filled == 0) return;
        if (!isWanted) throw new IOException("nobody wants the body");
        if (!inFlight.awaitUninterruptibly(idle.toMillis())) throw new IOException("the caller does not read");
        if (!inFlight.isSuccess()) throw new IOException("the caller left", inFlight.cause());
        inFlight = channel.writeAndFlush(new DefaultHttpContent(Unpooled.copiedBuffer(chunk, 0, filled)));
        filled = 0;
    }
}
