package meridian.replica.archive;

import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import meridian.protocol.chain.Limits;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.replica.port.Disk;
import org.jspecify.annotations.Nullable;

/// A small value in a file, after a version, its length and its checksum.
final class Checked {
    private static final int VERSION = 1;
    private static final int HEAD_BYTES = 1 + 2 * Integer.BYTES;

    private Checked() {}

    static byte[] encode(Writable value) {
        byte[] bytes = value.encoded();
        return ByteBuffer.allocate(HEAD_BYTES + bytes.length)
                .put((byte) VERSION)
                .putInt(bytes.length)
                .putInt(checksum(bytes))
                .put(bytes)
                .array();
    }

    /// Null unless an intact one lies there.
    static <T> @Nullable T read(Disk.File file, long offset, Function<Reader, T> decoder) {
        long room = file.size() - HEAD_BYTES - offset;
        if (offset < 0 || room <= 0) return null;
        var head = ByteBuffer.allocate(HEAD_BYTES);
        file.read(offset, head);
        int length = head.getInt(1);
        if (head.get(0) != VERSION || length <= 0 || length > Math.min(room, Limits.MESSAGE_BYTES)) return null;
        var bytes = new byte[length];
        file.read(offset + HEAD_BYTES, ByteBuffer.wrap(bytes));
        return head.getInt(1 + Integer.BYTES) == checksum(bytes) ? Reader.decode(bytes, decoder) : null;
    }

    private static int checksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
