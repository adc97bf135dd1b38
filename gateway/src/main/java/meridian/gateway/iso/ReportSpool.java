package meridian.gateway.iso;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.function.Function;
import meridian.protocol.wire.Reader;

/// Records in a temporary file, which are all written and then read in their order.
final class ReportSpool implements Closeable {
    private static final int BUFFER_BYTES = 1 << 16;

    private final FileChannel file;
    private final DataOutputStream out;
    private final DataInputStream in;

    ReportSpool(FileChannel file) {
        this.file = file;
        out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES));
        in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(file), BUFFER_BYTES));
    }

    void add(byte[] record) throws IOException {
        out.writeInt(record.length);
        out.write(record);
    }

    /// Ends the writing, or a reading that has come to the end.
    void rewind() throws IOException {
        out.flush();
        file.position(0);
    }

    byte[] next() throws IOException {
        return in.readNBytes(in.readInt());
    }

    <T> T next(Function<Reader, T> read) throws IOException {
        return Reader.decode(next(), read);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
