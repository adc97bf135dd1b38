package meridian.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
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
    private @Nullable HttpResponse heldHead;
    private long bytesLeft = Long.MAX_VALUE;

    /// It fails if the caller takes no chunk for `idle`, and at the first if the body is not wanted.
    ChunkedOutput(Channel channel, Duration idle, boolean isWanted) {
        this.idle = idle;
        this.isWanted = isWanted;
        this.channel = channel;
        this.inFlight = channel.newSucceededFuture();
    }

    /// Sends the head with the first chunk, so that the body can still be [measured][#measure].
    void hold(HttpResponse head) {
        heldHead = head;
    }

    /// If the head is still held, it gets the length of what `trial` writes.
    void measure(Response.Stream trial) throws IOException {
        HttpResponse head = heldHead;
        if (head == null) return;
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
        HttpUtil.setContentLength(head, bytesLeft);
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
        if (heldHead != null) inFlight = channel.writeAndFlush(heldHead);
        heldHead = null;
        if (filled == 0) return;
        if (!isWanted) throw new IOException("nobody wants the body");
        if (!inFlight.awaitUninterruptibly(idle.toMillis())) throw new IOException("the caller does not read");
        if (!inFlight.isSuccess()) throw new IOException("the caller left", inFlight.cause());
        inFlight = channel.writeAndFlush(new DefaultHttpContent(Unpooled.copiedBuffer(chunk, 0, filled)));
        bytesLeft -= filled;
        filled = 0;
    }
}
