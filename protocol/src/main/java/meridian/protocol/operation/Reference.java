package meridian.protocol.operation;

import java.util.HexFormat;
import java.util.Locale;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Up to 32 opaque bytes that tie an operation to something off the ledger, such as the salted hash
/// of a payment message. Every member sees them. Only a gateway's own [long seal][SealNames] has more.
///
/// @param hex the bytes, in lower case
public record Reference(String hex) implements Writable {
    public static final int MAX_BYTES = 32;
    public static final Reference NONE = new Reference("");

    private static final String REFUSAL = "a reference is up to " + MAX_BYTES + " bytes in hexadecimal";

    public Reference {
        boolean isHex = hex.length() % 2 == 0 && hex.chars().allMatch(HexFormat::isHexDigit);
        if (!isHex || (hex.length() > 2 * MAX_BYTES && !isLongSeal(hex))) throw new IllegalArgumentException(REFUSAL);
        hex = hex.toLowerCase(Locale.ROOT);
    }

    /// One that a caller has written, which is never a long seal.
    public static Reference plain(String hex) {
        if (hex.length() > 2 * MAX_BYTES) throw new IllegalArgumentException(REFUSAL);
        return new Reference(hex);
    }

    private static boolean isLongSeal(String hex) {
        int countByte = HexFormat.fromHexDigits(hex, 2 * MAX_BYTES, 2 * MAX_BYTES + 2);
        return SealNames.isLongSeal(hex.length() / 2, (byte) countByte);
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
        byte[] bytes = in.raw(length);
        MalformedException.require(
                length <= MAX_BYTES || SealNames.isLongSeal(length, bytes[MAX_BYTES]), "a reference is too long");
        return of(bytes);
    }

    @Override
    public void write(Writer out) {
        out.u8(hex.length() / 2).raw(bytes());
    }

    public byte[] bytes() {
        return HexFormat.of().parseHex(hex);
    }

    public boolean isLongSeal() {
        return hex.length() > 2 * MAX_BYTES;
    }

    public boolean isEmpty() {
        return hex.isEmpty();
    }
}
