package meridian.protocol.operation;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Up to 32 opaque bytes that tie an operation to something off the ledger, such as the salted hash
/// of a payment message. Every member sees them. Only a gateway's own [long seal][SealNames] has more.
public final class Reference implements Writable {
    public static final int MAX_BYTES = 32;
    public static final Reference NONE = new Reference(new byte[0]);

    private static final String REFUSAL = "a reference is up to " + MAX_BYTES + " bytes in hexadecimal";

    private final byte[] bytes;

    public Reference(String hex) {
        this(parse(hex));
    }

    private Reference(byte[] own) {
        if (!fits(own)) throw new IllegalArgumentException(REFUSAL);
        bytes = own;
    }

    private static byte[] parse(String hex) {
        if (hex.length() % 2 == 0 && hex.chars().allMatch(HexFormat::isHexDigit))
            return HexFormat.of().parseHex(hex);
        throw new IllegalArgumentException(REFUSAL);
    }

    private static boolean fits(byte[] bytes) {
        return bytes.length <= MAX_BYTES || SealNames.isLongSeal(bytes.length, bytes[MAX_BYTES]);
    }

    /// One that a caller has written, which is never a long seal.
    public static Reference plain(String hex) {
        if (hex.length() > 2 * MAX_BYTES) throw new IllegalArgumentException(REFUSAL);
        return new Reference(hex);
    }

    public static Reference of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    public static Reference of(byte[] bytes, int offset, int length) {
        if (length == 0) return NONE;
        Objects.checkFromIndexSize(offset, length, bytes.length);
        return new Reference(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    /// Reads a byte for the length, and then the bytes.
    public static Reference read(Reader in) {
        byte[] bytes = in.raw(in.u8());
        MalformedException.require(fits(bytes), "a reference is too long");
        return bytes.length == 0 ? NONE : new Reference(bytes);
    }

    @Override
    public void write(Writer out) {
        out.u8(bytes.length).raw(bytes);
    }

    /// A copy.
    public byte[] bytes() {
        return bytes.clone();
    }

    /// The bytes, in lower case.
    public String hex() {
        return HexFormat.of().formatHex(bytes);
    }

    public int size() {
        return bytes.length;
    }

    public byte byteAt(int position) {
        return bytes[position];
    }

    public boolean isLongSeal() {
        return bytes.length > MAX_BYTES;
    }

    public boolean isEmpty() {
        return bytes.length == 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Reference reference && Arrays.equals(bytes, reference.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return "Reference[hex=" + hex() + "]";
    }
}
