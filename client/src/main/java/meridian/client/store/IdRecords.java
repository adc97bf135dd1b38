package meridian.client.store;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import meridian.client.core.port.GatewayStore.Entry;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operations;
import meridian.protocol.operation.Outcome;

/// Encodes an id's key and record in buffers that it reuses, so each thread needs its own.
///
/// A record is a salted fingerprint of the operation (8 bytes), the outcome (1), the index (3) and the height, in as
/// few bytes as it takes.
final class IdRecords {
    static final int KEY_BYTES = 16;
    private static final Kind[] KINDS = Kind.values();
    private static final int INDEX_BITS = 17;
    private static final int FIXED_BYTES = 12;

    private final MessageDigest digest = Sha256.newDigest();
    private final ByteBuffer key = ByteBuffer.allocateDirect(KEY_BYTES);
    private final ByteBuffer value = ByteBuffer.allocateDirect(FIXED_BYTES + Long.BYTES);
    private final ByteBuffer hash = ByteBuffer.allocate(Hash.BYTES);
    private final byte[] salt;

    IdRecords(long salt) {
        this.salt = ByteBuffer.allocate(Long.BYTES).putLong(salt).array();
    }

    /// An index needs 17 bits. The seven above it have the kind's code and one, or zero in a record of release 1.0.0.
    static int outcomeAndIndex(byte outcome, Kind kind, int index) {
        return outcome << 24 | (kind.ordinal() + 1) << INDEX_BITS | index;
    }

    ByteBuffer key(long idHigh, long idLow) {
        return key.clear().putLong(idHigh).putLong(idLow).flip();
    }

    /// Encodes one of these ids' records, which [#decode] then reads.
    ByteBuffer record(RecentIds ids, int number) {
        value.clear().putLong(ids.fingerprint(number)).putInt(ids.outcomeAndIndex(number));
        for (long rest = ids.height(number); rest != 0; rest >>>= Byte.SIZE) value.put((byte) rest);
        return value.flip();
    }

    /// For RocksDB to fill, before [#decode].
    ByteBuffer emptyRecord() {
        return value.clear();
    }

    Entry decode(byte[] attempt, int start, int end) {
        long height = 0;
        for (int at = value.limit() - 1; at >= FIXED_BYTES; at--) {
            height = height << Byte.SIZE | Byte.toUnsignedLong(value.get(at));
        }
        boolean sameFields = fingerprint(attempt, start, end) == value.getLong(0);
        int kindAndIndex = value.getInt(Long.BYTES) & 0xFFFFFF;
        int kind = (kindAndIndex >> INDEX_BITS) - 1;
        int index = kindAndIndex & ((1 << INDEX_BITS) - 1);
        return new Entry(Outcome.of(value.get(Long.BYTES)), kind < 0 ? null : KINDS[kind], height, index, sameFields);
    }

    long fingerprint(byte[] packed, int start, int end) {
        digest.update(salt);
        if (end > start && Operations.isChecked(packed[start]))
            digest.update(Operations.withoutCheck(packed, start, end));
        else digest.update(packed, start, end - start);
        Sha256.finishInto(digest, hash.array(), 0);
        return hash.getLong(0);
    }
}
