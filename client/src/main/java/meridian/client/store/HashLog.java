package meridian.client.store;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/// The hashes of an index's ids in the order of writing, from which an [IdFilter] is built without visiting each id.
/// A record holds those of one write and is part of that write, so the two survive a crash together. The keys sort
/// after every id.
final class HashLog {
    private static final int PREFIX_BYTES = IdRecords.KEY_BYTES + 1;

    private HashLog() {}

    static void append(WriteBatch write, long idsBefore, LongBuffer hashes) throws RocksDBException {
        if (!hashes.hasRemaining()) return;
        var record = ByteBuffer.allocate(hashes.remaining() * Long.BYTES);
        record.asLongBuffer().put(hashes);
        write.put(key(idsBefore), record.array());
    }

    /// Adds the hashes that were logged after the first `idsBefore` to a filter for as long as `wanted` holds, and
    /// returns their number.
    static long replay(RocksIterator records, long idsBefore, BooleanSupplier wanted, IdFilter filter)
            throws RocksDBException {
        long count = 0;
        for (records.seek(key(idsBefore)); records.isValid() && wanted.getAsBoolean(); records.next()) {
            LongBuffer logged = ByteBuffer.wrap(records.value()).asLongBuffer();
            count += logged.remaining();
            filter.addAll(logged);
        }
        records.status();
        return count;
    }

    /// The sum of all its hashes.
    static long sum(RocksIterator records) throws RocksDBException {
        long sum = 0;
        for (records.seek(key(0)); records.isValid(); records.next()) {
            for (var logged = ByteBuffer.wrap(records.value()).asLongBuffer(); logged.hasRemaining(); )
                sum += logged.get();
        }
        records.status();
        return sum;
    }

    /// The hash of the last of the first `ids`, if a record ends with it.
    static OptionalLong lastOf(RocksIterator records, long ids) throws RocksDBException {
        records.seekForPrev(key(ids - 1));
        records.status();
        if (!records.isValid()) return OptionalLong.empty();
        LongBuffer logged = ByteBuffer.wrap(records.value()).asLongBuffer();
        boolean endsThere = Arrays.equals(records.key(), key(ids - logged.limit()));
        return endsThere ? OptionalLong.of(logged.get(logged.limit() - 1)) : OptionalLong.empty();
    }

    static byte[] key(long idsBefore) {
        var key = new byte[PREFIX_BYTES + Long.BYTES];
        Arrays.fill(key, (byte) 0xFF);
        return ByteBuffer.wrap(key).putLong(PREFIX_BYTES, idsBefore).array();
    }
}
