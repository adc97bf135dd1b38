package meridian.protocol.wire;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/// A byte string that compares by content. Whoever wraps an array gives up the right to change it.
public record Bytes(byte[] array) implements Writable, Comparable<Bytes> {
    public int size() {
        return array.length;
    }

    @Override
    public void write(Writer out) {
        out.bytes(array);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Bytes that && Arrays.equals(array, that.array);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(array);
    }

    @Override
    public int compareTo(Bytes that) {
        return Arrays.compareUnsigned(array, that.array);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(array);
    }

    /// Parses exactly `size` bytes of hexadecimal.
    public static Bytes fromHex(String hex, int size) {
        try {
            if (hex.length() == 2 * size) return new Bytes(HexFormat.of().parseHex(hex));
        } catch (IllegalArgumentException _) {
            // It is refused like one of another length.
        }
        throw new MalformedException("expected " + 2 * size + " hexadecimal digits");
    }
}
