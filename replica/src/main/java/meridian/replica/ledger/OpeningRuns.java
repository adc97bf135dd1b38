package meridian.replica.ledger;

import static meridian.protocol.wire.MalformedException.require;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import meridian.protocol.wire.Writer;

/// The form of a file of [OpeningBalances], as a stream. Neither end closes the stream that it is given.
final class OpeningRuns {
    private static final String FORMAT = "meridian-opening/1";
    private static final byte[] HEADER = new Writer().text(FORMAT).toBytes();
    private static final int RUN_BYTES = 20;
    private static final int BUFFER_BYTES = 2048 * RUN_BYTES;

    private OpeningRuns() {}

    static int bytesFor(int runs) {
        return Math.toIntExact(HEADER.length + (long) runs * RUN_BYTES);
    }

    /// Stands on one run after another.
    static final class Cursor {
        private final InputStream in;
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
        long firstKey;
        int count;
        long balance;

        Cursor(InputStream in) throws IOException {
            this.in = in;
            require(Arrays.equals(in.readNBytes(HEADER.length), HEADER), "not a file of the format " + FORMAT);
        }

        boolean next() throws IOException {
            if (!buffer.hasRemaining()) buffer.clear().limit(in.readNBytes(buffer.array(), 0, BUFFER_BYTES));
            if (!buffer.hasRemaining()) return false;
            require(buffer.remaining() >= RUN_BYTES, "the opening balances are cut off");
            firstKey = buffer.getLong();
            count = buffer.getInt();
            balance = buffer.getLong();
            return true;
        }
    }

    static final class Output {
        private final OutputStream out;
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).put(HEADER);

        Output(OutputStream out) {
            this.out = out;
        }

        void add(long firstKey, int count, long balance) throws IOException {
            if (buffer.remaining() < RUN_BYTES) flush();
            buffer.putLong(firstKey).putInt(count).putLong(balance);
        }

        void flush() throws IOException {
            out.write(buffer.array(), 0, buffer.position());
            buffer.clear();
        }
    }
}
