package meridian.gateway.record;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.Function;
import java.util.zip.CRC32;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;

/// A position as callers keep it: safe in a URL, and with a checksum, since one that is spoilt could skip rows.
final class OpaqueText {
    private OpaqueText() {}

    static String of(Writable value) {
        byte[] bytes = value.encoded();
        var whole = ByteBuffer.allocate(bytes.length + Integer.BYTES).put(bytes).putInt(checksum(bytes));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(whole.array());
    }

    /// @throws IllegalArgumentException unless [#of] has made it
    static <T> T read(String text, Function<Reader, T> read) {
        try {
            byte[] whole = Base64.getUrlDecoder().decode(text);
            MalformedException.require(whole.length > Integer.BYTES, "too short");
            byte[] bytes = Arrays.copyOf(whole, whole.length - Integer.BYTES);
            MalformedException.require(ByteBuffer.wrap(whole).getInt(bytes.length) == checksum(bytes), "changed");
            return Reader.decode(bytes, read);
        } catch (MalformedException | IllegalArgumentException _) {
            throw new IllegalArgumentException("it is not what an earlier answer gave");
        }
    }

    private static int checksum(byte[] bytes) {
        var crc = new CRC32();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
