package meridian.gateway.iso;

import java.io.ByteArrayOutputStream;
import meridian.gateway.json.Invalid;

/// Gathers what an [XmlOutput] writes. A short document comes in one piece, and so is copied only once.
final class Gathered extends ByteArrayOutputStream {
    private final int maxBytes;
    private final String limit;

    Gathered() {
        this(Integer.MAX_VALUE, "a document may have 2 GiB");
    }

    /// @param limit what the refusal of more bytes says
    Gathered(int maxBytes, String limit) {
        super(0);
        this.maxBytes = maxBytes;
        this.limit = limit;
    }

    @Override
    public synchronized void write(int next) {
        write(new byte[] {(byte) next}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (length > maxBytes - count) throw new Invalid(413, "too_large", limit);
        super.write(bytes, offset, length);
    }

    /// Nothing may be written afterwards.
    byte[] finish() {
        return count == buf.length ? buf : toByteArray();
    }
}
