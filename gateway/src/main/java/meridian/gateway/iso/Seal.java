package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Pattern;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Reference;
import meridian.protocol.operation.SealNames;

/// Binds a transaction's content to its transfer. The reference is a tag, the id of the key that the salt came from,
/// and a hash of the salt and the content. Whoever has the message and the salt can check it, and nobody can test a
/// guess at the message without the salt. In a rejection the tag also holds the reason, which a resend must get again.
/// In a transfer it holds the schema's version, if the content depends on that, and whether the payee's bank has
/// accepted it. A transfer's also carries its transaction's [Names].
///
/// @param salt in hexadecimal
/// @param mask hides the payee's reason for a rejection: see [SaltKeys#maskOf]. It is 0 where that is not known
/// @param checkKey hides a [MeaningCheck]. It follows from the secret alone, and is 0 where that is not known
public record Seal(Reference reference, String salt, int mask, long checkKey) {
    public static final int SALT_BYTES = 16;

    private static final short TAG = 0x0801;
    private static final byte REJECTION = 0x09;
    private static final byte VERSIONED = 0x0A;
    private static final byte ACCEPTED = 0x0C;
    private static final byte REFUSED = SealNames.REFUSED;
    private static final byte NAMED = SealNames.NAMED;
    private static final byte NAMED_AND_ACCEPTED = SealNames.NAMED_AND_ACCEPTED;
    private static final int LIKELY_VERSIONS = 20;
    /// Is flipped in the version of a short seal whose transaction's other names have pointers.
    private static final int POINTED_TO = 0x80;

    private static final int NAME_AT = Reference.MAX_BYTES - Long.BYTES;
    private static final int TAIL_AT = SealNames.NAMES_AT;
    private static final Pattern CODE = Pattern.compile("[A-Z0-9]{1,4}");
    private static final int CODE_AT = Reference.MAX_BYTES - 4;
    private static final int HASH_BYTES = Reference.MAX_BYTES - Short.BYTES - Integer.BYTES;

    /// By which a copy finds a payment: see [Kinship]. A long seal has them after its 32 bytes. The short ones of
    /// earlier
    /// releases have at most one, in place of some of the hash.
    ///
    /// @param isAliasFirst whether the first is its `TxId`'s beside a UETR, by which a return may quote it
    record Names(List<Long> all, boolean isAliasFirst) {}

    public Seal(Reference reference, String salt, int mask) {
        this(reference, salt, mask, 0);
    }

    public static Seal of(int keyId, byte[] salt, Hash content) {
        Hash hash = Sha256.of("pacs.008-seal/1", out -> out.raw(salt).put(content));
        var bytes = ByteBuffer.allocate(Reference.MAX_BYTES).putShort(TAG).putInt(keyId);
        bytes.put(hash.encoded(), 0, HASH_BYTES);
        return new Seal(Reference.of(bytes.array()), HexFormat.of().formatHex(salt), 0);
    }

    /// The reference of the cancel that ends this content's id, and takes none of its names.
    public Reference rejecting(Obstacle reason) {
        return tagged(REJECTION, reason.number());
    }

    /// A cancel's 32 bytes, lengthened by what it [takes][NamesLeft#ended].
    static Reference ending(Reference head, List<Long> names) {
        var bytes =
                ByteBuffer.wrap(lengthened(head, names.subList(1, names.size())).bytes());
        return Reference.of(
                bytes.putLong(TAIL_AT - SealNames.CHECK_BYTES, names.getFirst()).array());
    }

    /// Whether a long seal has these 8 bytes after its count.
    static boolean carries(Reference stored, long name) {
        var bytes = ByteBuffer.wrap(stored.bytes()).position(TAIL_AT - SealNames.CHECK_BYTES);
        while (bytes.hasRemaining()) {
            if (bytes.getLong() == name) return true;
        }
        return false;
    }

    /// The reference of the transfer.
    ///
    /// @param schema see [Variants#version]
    /// @param isAccepted by the payee's bank
    Reference paying(int schema, boolean isAccepted, Names names) {
        Reference head = names.isAliasFirst
                ? tagged(isAccepted ? NAMED_AND_ACCEPTED : NAMED, schema)
                : isAccepted ? tagged(ACCEPTED, schema) : schema == 0 ? reference : tagged(VERSIONED, schema);
        return lengthened(head, names.all);
    }

    private static Reference lengthened(Reference head, List<Long> tail) {
        var bytes = ByteBuffer.allocate(TAIL_AT + tail.size() * Long.BYTES);
        bytes.put(head.bytes()).put(SealNames.countByte(tail.size())).position(TAIL_AT);
        tail.forEach(bytes::putLong);
        return Reference.of(bytes.array());
    }

    public static long shortName(UUID alias) {
        return alias.getMostSignificantBits() ^ alias.getLeastSignificantBits();
    }

    /// The first of a transfer's reference, if its tag announces one.
    public static OptionalLong shortNameIn(Reference stored) {
        if (!isNamed(stored)) return OptionalLong.empty();
        var bytes = ByteBuffer.wrap(stored.bytes()).position(stored.isLongSeal() ? TAIL_AT : NAME_AT);
        return bytes.hasRemaining() ? OptionalLong.of(bytes.getLong()) : OptionalLong.empty();
    }

    private static boolean isNamed(Reference stored) {
        return hasTag(stored, NAMED) || hasTag(stored, NAMED_AND_ACCEPTED);
    }

    /// The reference of the cancel that follows the payee's rejection. Only the two banks can read the code in it.
    Reference refused(String code, List<Long> names) {
        int plain = ByteBuffer.allocate(Integer.BYTES).put(code.getBytes(UTF_8)).getInt(0);
        var tail = new ArrayList<>(names);
        tail.add(Integer.toUnsignedLong(plain ^ mask));
        return ending(tagged(REFUSED, 0), tail);
    }

    /// What is the same in every operation that a seal binds.
    static byte[] stem(Reference stored) {
        return Arrays.copyOfRange(stored.bytes(), Short.BYTES, CODE_AT);
    }

    static boolean onlyHeldAPlace(Reference stored) {
        return keyIdOf(stored).isPresent()
                && reasonIn(stored).filter(Obstacle::onlyHeldAPlace).isPresent();
    }

    /// Whether it can be the payee's reason for a rejection.
    public static boolean isCode(String text) {
        return CODE.matcher(text).matches();
    }

    /// The reason that a stored cancel gives, if it has this seal and holds one.
    Optional<String> reasonOf(Reference stored) {
        if (keyIdOf(stored).isEmpty() || !matches(stored)) return Optional.empty();
        byte[] bytes = stored.bytes();
        if (bytes[0] != REFUSED) return reasonIn(stored).map(Obstacle::label);
        int plain = ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES) ^ mask;
        String code =
                new String(ByteBuffer.allocate(Integer.BYTES).putInt(plain).array(), UTF_8).replace("\0", "");
        return Optional.of(Verdict.byPayee(mask != 0 && isCode(code) ? code : Verdict.SEE_DETAIL));
    }

    /// Whether a transfer's reference says that the payee's bank was asked.
    public static boolean isAccepted(Reference stored) {
        return hasTag(stored, ACCEPTED) || hasTag(stored, NAMED_AND_ACCEPTED);
    }

    /// Whether a seal's tag is that of a transfer, with a version that a schema may have.
    public static boolean isLikelyOfTransfer(Reference stored) {
        return isOfTransfer(stored) && (versionIn(stored) <= LIKELY_VERSIONS || versionIn(stored) == Versions.UNSTATED);
    }

    /// Of a transfer that [#isAccepted].
    public static boolean mayBeOfReturn(UUID id, Reference stored) {
        return Ids.mayBeDerived(id) && !isNamed(stored);
    }

    private static boolean isOfTransfer(Reference stored) {
        return !hasTag(stored, REJECTION) && !hasTag(stored, REFUSED);
    }

    /// What is the same in every transfer that a seal binds, be it short or long.
    public static byte[] untagged(Reference stored) {
        return afterTag(stored, NAME_AT);
    }

    /// The same with all 208 bits of the hash.
    public static byte[] keyAndHash(Reference stored) {
        return afterTag(stored, Reference.MAX_BYTES);
    }

    private static byte[] afterTag(Reference stored, int end) {
        byte[] bytes = stored.bytes();
        return Arrays.copyOfRange(bytes, Math.min(Short.BYTES, bytes.length), Math.min(end, bytes.length));
    }

    private static boolean hasTag(Reference stored, byte kind) {
        return stored.size() >= Reference.MAX_BYTES && stored.byteAt(0) == kind;
    }

    private Reference tagged(byte kind, int number) {
        return Reference.of(
                ByteBuffer.wrap(reference.bytes()).put(kind).put((byte) number).array());
    }

    /// Of a stored seal. It is 0 in all from before 3.0.0.
    static int versionIn(Reference stored) {
        return versionByteIn(stored) ^ (isPointedTo(stored) ? POINTED_TO : 0);
    }

    /// Whether a transfer's short reference may be a seal from before 5.0.0.
    public static boolean mayBeOfEarlierRelease(Reference stored) {
        return keyIdOf(stored).isPresent() && isOfTransfer(stored) && !isPointedTo(stored);
    }

    private static boolean isPointedTo(Reference stored) {
        return versionByteIn(stored) >= (Versions.UNSTATED ^ POINTED_TO) && versionByteIn(stored) != Versions.UNSTATED;
    }

    private static int versionByteIn(Reference stored) {
        byte tag = stored.byteAt(0);
        return tag == VERSIONED || tag == ACCEPTED || isNamed(stored) ? Byte.toUnsignedInt(stored.byteAt(1)) : 0;
    }

    /// Whether a stored seal is this one, be it a transfer's or a rejection's.
    boolean matches(Reference stored) {
        int end = Reference.MAX_BYTES;
        if (!stored.isLongSeal()) end = hasTag(stored, REFUSED) ? CODE_AT : isNamed(stored) ? NAME_AT : end;
        return Arrays.equals(reference.bytes(), Short.BYTES, end, stored.bytes(), Short.BYTES, end);
    }

    /// Whether a stored reference has all 208 bits of the hash of this seal.
    public static boolean hasWholeHashOf(Reference seal, Reference stored) {
        return Arrays.equals(keyAndHash(seal), keyAndHash(stored));
    }

    /// Of a stored seal. Empty for a transfer's, and for a rejection from before 3.0.0.
    static Optional<Obstacle> reasonIn(Reference stored) {
        return stored.byteAt(0) == REJECTION ? Obstacle.numbered(stored.byteAt(1)) : Optional.empty();
    }

    /// Whether a reference was made of this content and this salt.
    public static boolean binds(Reference reference, byte[] salt, Hash content) {
        OptionalInt keyId = keyIdOf(reference);
        if (keyId.isEmpty() || salt.length != SALT_BYTES) return false;
        return isOfTransfer(reference) && of(keyId.getAsInt(), salt, content).matches(reference);
    }

    /// Empty if the reference is no seal.
    public static OptionalInt keyIdOf(Reference reference) {
        var bytes = ByteBuffer.wrap(reference.bytes());
        if (bytes.remaining() < Reference.MAX_BYTES) return OptionalInt.empty();
        boolean isSeal = bytes.getShort() == TAG
                || versionByteIn(reference) > 0
                || isAccepted(reference)
                || isNamed(reference)
                || hasTag(reference, REFUSED)
                || reasonIn(reference).isPresent();
        return isSeal ? OptionalInt.of(bytes.getInt()) : OptionalInt.empty();
    }
}
