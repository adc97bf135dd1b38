package meridian.protocol.operation;

import java.nio.ByteBuffer;
import java.util.UUID;

/// The *names* that a transfer's seal gives its payment, of 8 bytes each. A bank's gateways index an applied transfer
/// under an id for each, so that they find it from a copy that has another id. The ledger gives them no meaning.
///
/// A *short* seal is a reference of 32 bytes, and ends in one name if it has one of two tags. A *long* one goes on
/// with a byte that counts its names, a check of its identifiers, and then the names. No plain reference is that long.
///
/// A payment that ends unpaid takes its names too, under [other ids][#ended], so that no copy of it pays later. That is
/// a declined transfer, or a cancel with a long seal. A cancel has no amount, so its seal has the low halves of those
/// ids themselves, the first in place of the check.
public final class SealNames {
    public static final int MOST = 11;
    public static final byte NAMED = 0x0F;
    public static final byte NAMED_AND_ACCEPTED = 0x10;

    /// Of a cancel whose seal ends in its payee's code, which is no name.
    public static final byte REFUSED = 0x0D;

    /// The high half of every name's id. Callers are refused ids that begin like it.
    public static final long ID_HIGH = 0x6d61726b7321f001L;

    public static final int CHECK_BYTES = 8;

    /// In a long seal.
    public static final int NAMES_AT = Reference.MAX_BYTES + 1 + CHECK_BYTES;

    public static final int LONGEST_SEAL_BYTES = NAMES_AT + MOST * Long.BYTES;

    private static final int NO_NAMES = 0xA0;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private SealNames() {}

    /// Payments of different amounts share no id.
    public static UUID idOf(long name, long amount) {
        return new UUID(ID_HIGH, idLow(name, amount));
    }

    public static boolean isOfAName(UUID id) {
        return id.getMostSignificantBits() == ID_HIGH;
    }

    /// The id that a name has for a payment that has ended unpaid. It hides no later one that pays with that name.
    public static UUID ended(UUID name) {
        return new UUID(ID_HIGH, endedLow(name.getLeastSignificantBits()));
    }

    /// It is its own inverse.
    public static long endedLow(long idLow) {
        return idLow ^ ODD;
    }

    /// Whether a cancel with this reference takes names.
    public static boolean areTakenBy(Reference seal) {
        return seal.isLongSeal() && ByteBuffer.wrap(seal.bytes()).getLong(NAMES_AT - CHECK_BYTES) != 0;
    }

    /// Of the operation under the cursor.
    public static int countIn(OperationCursor cursor) {
        int length = cursor.referenceBytes();
        if (length > Reference.MAX_BYTES && cursor.kind() == Kind.CANCEL) {
            int bytes = length - NAMES_AT + CHECK_BYTES;
            return cursor.longBeforeEnd(bytes) == 0 ? 0 : bytes / Long.BYTES - codesIn(cursor);
        }
        if (length < Reference.MAX_BYTES || cursor.kind() != Kind.TRANSFER) return 0;
        if (length > Reference.MAX_BYTES) return (length - NAMES_AT) / Long.BYTES;
        return cursor.referenceTag() == NAMED || cursor.referenceTag() == NAMED_AND_ACCEPTED ? 1 : 0;
    }

    /// Of all these operations.
    public static int countIn(byte[] packed) {
        int count = 0;
        for (var cursor = new OperationCursor(0, packed); cursor.next(); ) count += countIn(cursor);
        return count;
    }

    /// The low half of the id of a name of the operation under the cursor, counted from 0 at the last.
    ///
    /// @param mayBePaid false for a transfer that was declined
    public static long idLow(OperationCursor cursor, int fromLast, boolean mayBePaid) {
        if (cursor.kind() == Kind.CANCEL) return cursor.longBeforeEnd((fromLast + 1 + codesIn(cursor)) * Long.BYTES);
        long low = idLow(cursor.longBeforeEnd((fromLast + 1) * Long.BYTES), cursor.amount());
        return mayBePaid ? low : endedLow(low);
    }

    private static int codesIn(OperationCursor cancel) {
        return cancel.referenceTag() == REFUSED ? 1 : 0;
    }

    /// What follows the first 32 bytes of a long seal.
    public static byte countByte(int names) {
        return (byte) (NO_NAMES + names);
    }

    static boolean isLongSeal(int length, byte countByte) {
        int names = Byte.toUnsignedInt(countByte) - NO_NAMES;
        return names >= 0 && names <= MOST && length == NAMES_AT + names * Long.BYTES;
    }

    private static long idLow(long name, long amount) {
        return name + amount * ODD;
    }
}
