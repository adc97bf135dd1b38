package meridian.client.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import meridian.client.core.port.Answered;

/// An [Answered] on disk: a CRC-32C, the restarts and the height.
final class AnsweredMark {
    static final int BYTES = 2 * Integer.BYTES + Long.BYTES;

    private AnsweredMark() {}

    static ByteBuffer encode(Answered answered) {
        var out =
                ByteBuffer.allocate(BYTES).putInt(0).putInt(answered.restarts()).putLong(answered.height());
        return out.putInt(0, checksum(out)).flip();
    }

    /// One that is torn, or was never written, says nothing.
    static Answered decode(ByteBuffer in) {
        return in.getInt() == checksum(in) ? new Answered(in.getInt(), in.getLong()) : Answered.NOTHING;
    }

    private static int checksum(ByteBuffer mark) {
        var crc = new CRC32C();
        crc.update(mark.slice(Integer.BYTES, BYTES - Integer.BYTES));
        return (int) crc.getValue();
    }
}
