package meridian.protocol.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A SHA-256 digest.
public record Hash(long a, long b, long c, long d) implements Writable, Comparable<Hash> {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    public static final int BYTES = 32;
    public static final Hash ZERO = new Hash(0, 0, 0, 0);

    public static Hash of(byte[] bytes) {
        return Reader.decode(bytes, Hash::read);
    }

    public static Hash at(byte[] bytes, int offset) {
        return new Hash(
                (long) LONGS.get(bytes, offset),
                (long) LONGS.get(bytes, offset + Long.BYTES),
                (long) LONGS.get(bytes, offset + 2 * Long.BYTES),
                (long) LONGS.get(bytes, offset + 3 * Long.BYTES));
    }

    public static Hash fromHex(String hex) {
        return of(Bytes.fromHex(hex, BYTES).array());
    }

    public static Hash read(Reader in) {
        return new Hash(in.i64(), in.i64(), in.i64(), in.i64());
    }

    @Override
    public void write(Writer out) {
        out.i64(a).i64(b).i64(c).i64(d);
    }

    public void copyTo(byte[] bytes, int offset) {
        LONGS.set(bytes, offset, a);
        LONGS.set(bytes, offset + Long.BYTES, b);
        LONGS.set(bytes, offset + 2 * Long.BYTES, c);
        LONGS.set(bytes, offset + 3 * Long.BYTES, d);
    }

    /// Written out, since the compiler does not inline a record's own under the flags of a node or a gateway.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Hash that && a == that.a && b == that.b && c == that.c && d == that.d;
    }

    @Override
    public int hashCode() {
        return 31 * (31 * (31 * Long.hashCode(a) + Long.hashCode(b)) + Long.hashCode(c)) + Long.hashCode(d);
    }

    /// A peer can choose keys that all have one `hashCode`. A `HashMap` stays quick with those only if their own class
    /// is `Comparable`, so every class whose values a peer chooses as keys is.
    @Override
    public int compareTo(Hash that) {
        if (a != that.a) return Long.compareUnsigned(a, that.a);
        if (b != that.b) return Long.compareUnsigned(b, that.b);
        return c != that.c ? Long.compareUnsigned(c, that.c) : Long.compareUnsigned(d, that.d);
    }

    @Override
    public byte[] encoded() {
        var bytes = new byte[BYTES];
        copyTo(bytes, 0);
        return bytes;
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(encoded());
    }
}
