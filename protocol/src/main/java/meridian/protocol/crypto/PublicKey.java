package meridian.protocol.crypto;

import java.util.Arrays;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// An Ed25519 public key as it is encoded. [SignatureScheme#isValidKey] says whether it is a usable one.
public record PublicKey(Bytes bytes) implements Writable, Comparable<PublicKey> {
    public static final int BYTES = 32;

    public PublicKey {
        MalformedException.require(bytes.size() == BYTES, "a public key has 32 bytes");
    }

    public static PublicKey of(byte[] bytes) {
        return new PublicKey(new Bytes(bytes));
    }

    public static PublicKey fromHex(String hex) {
        return new PublicKey(Bytes.fromHex(hex, BYTES));
    }

    public static PublicKey read(Reader in) {
        return of(in.raw(BYTES));
    }

    @Override
    public void write(Writer out) {
        out.raw(bytes.array());
    }

    /// See [Hash#equals].
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PublicKey that && Arrays.equals(bytes.array(), that.bytes.array());
    }

    @Override
    public int hashCode() {
        return bytes.hashCode();
    }

    /// See [Hash#compareTo].
    @Override
    public int compareTo(PublicKey that) {
        return bytes.compareTo(that.bytes);
    }

    @Override
    public String toString() {
        return bytes.toString();
    }
}
