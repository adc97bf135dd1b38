package meridian.protocol.operation;

import java.util.HexFormat;
import java.util.Locale;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Up to 32 opaque bytes that tie an operation to something off the ledger, such as the salted hash
/// of a payment message. Every member sees them.
///
/// @param hex the bytes, in lower case
public record Reference(String hex) implements Writable {
    public static final int MAX_BYTES = 32;
    public static final Reference NONE = new Reference("");

    public Reference {
        if (hex.length() > 2 * MAX_BYTES
                || hex.length() % 2 != 0
                || !hex.chars().allMatch(HexFormat::isHexDigit)) {
            throw new IllegalArgumentException("a reference is up to " + MAX_BYTES + " bytes in hexadecimal");
        }
        hex = hex.toLowerCase(Locale.ROOT);
    }

    public static Reference of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    public static Reference of(byte[] bytes, int offset, int length) {
        return length == 0 ? NONE : new Reference(HexFormat.of().formatHex(bytes, offset, offset + length));
    }

    /// Reads a byte for the length, and then the bytes.
    public static Reference read(Reader in) {
        int length = in.u8();
        MalformedException.require(length <= MAX_BYTES, "a reference is too long");
        return of(in.raw(length));
    }

    @Override
    public void write(Writer out) {
        out.u8(hex.length() / 2).raw(bytes());
    }

    public byte[] bytes() {
        return HexFormat.of().parseHex(hex);
    }

    public boolean isEmpty() {
        return hex.isEmpty();
    }
}
