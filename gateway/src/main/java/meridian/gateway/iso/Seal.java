package meridian.gateway.iso;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalInt;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Reference;

/// Binds a transaction's content to its transfer. The reference is a tag, the id of the key that the salt came from,
/// and a hash of the salt and the content. Whoever has the message and the salt can check it, and nobody can test a
/// guess at the message without the salt. In a rejection the tag also holds the reason, which a resend must get again.
/// In a transfer it holds the schema's version, if the content depends on that.
///
/// @param salt in hexadecimal
public record Seal(Reference reference, String salt) {
    public static final int SALT_BYTES = 16;

    private static final short TAG = 0x0801;
    private static final byte REJECTION = 0x09;
    private static final byte VERSIONED = 0x0A;
    private static final int HASH_BYTES = Reference.MAX_BYTES - Short.BYTES - Integer.BYTES;

    static Seal of(int keyId, byte[] salt, Hash content) {
        Hash hash = Sha256.of("pacs.008-seal/1", out -> out.raw(salt).put(content));
        var bytes = ByteBuffer.allocate(Reference.MAX_BYTES).putShort(TAG).putInt(keyId);
        bytes.put(hash.encoded(), 0, HASH_BYTES);
        return new Seal(Reference.of(bytes.array()), HexFormat.of().formatHex(salt));
    }

    /// The reference of the cancel that rejects this content.
    Reference rejecting(Obstacle reason) {
        return tagged(REJECTION, reason.number());
    }

    /// The reference of the transfer.
    ///
    /// @param version see [Variants]
    Reference paying(int version) {
        return version == 0 ? reference : tagged(VERSIONED, version);
    }

    private Reference tagged(byte kind, int number) {
        return Reference.of(
                ByteBuffer.wrap(reference.bytes()).put(kind).put((byte) number).array());
    }

    /// Of a stored seal. It is 0 in all from before 3.0.0.
    static int versionIn(Reference stored) {
        byte[] bytes = stored.bytes();
        return bytes[0] == VERSIONED ? Byte.toUnsignedInt(bytes[1]) : 0;
    }

    /// Whether a stored seal is this one, be it a transfer's or a rejection's.
    boolean matches(Reference stored) {
        int end = Reference.MAX_BYTES;
        return Arrays.equals(reference.bytes(), Short.BYTES, end, stored.bytes(), Short.BYTES, end);
    }

    /// Of a stored seal. Empty for a transfer's, and for a rejection from before 3.0.0.
    static Optional<Obstacle> reasonIn(Reference stored) {
        byte[] bytes = stored.bytes();
        return bytes[0] == REJECTION ? Obstacle.numbered(bytes[1]) : Optional.empty();
    }

    /// Whether a reference was made of this content and this salt.
    public static boolean binds(Reference reference, byte[] salt, Hash content) {
        OptionalInt keyId = keyIdOf(reference);
        return keyId.isPresent()
                && salt.length == SALT_BYTES
                && of(keyId.getAsInt(), salt, content)
                        .paying(versionIn(reference))
                        .equals(reference);
    }

    /// Empty if the reference is no seal.
    static OptionalInt keyIdOf(Reference reference) {
        var bytes = ByteBuffer.wrap(reference.bytes());
        if (bytes.remaining() != Reference.MAX_BYTES) return OptionalInt.empty();
        boolean isSeal = bytes.getShort() == TAG
                || versionIn(reference) > 0
                || reasonIn(reference).isPresent();
        return isSeal ? OptionalInt.of(bytes.getInt()) : OptionalInt.empty();
    }
}
