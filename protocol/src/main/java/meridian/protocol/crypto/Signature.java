package meridian.protocol.crypto;

import java.util.Arrays;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// An Ed25519 signature, not yet known to be valid.
public record Signature(Bytes bytes) implements Writable {
    public static final int BYTES = 64;

    public Signature {
        MalformedException.require(bytes.size() == BYTES, "a signature has 64 bytes");
    }

    public static Signature of(byte[] bytes) {
        return new Signature(new Bytes(bytes));
    }

    public static Signature fromHex(String hex) {
        return new Signature(Bytes.fromHex(hex, BYTES));
    }

    public static Signature read(Reader in) {
        return of(in.raw(BYTES));
    }

    @Override
    public void write(Writer out) {
        out.raw(bytes.array());
    }

    /// See [Hash#equals].
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Signature that && Arrays.equals(bytes.array(), that.bytes.array());
    }

    @Override
    public int hashCode() {
        return bytes.hashCode();
    }

    @Override
    public String toString() {
        return bytes.toString();
    }
}
