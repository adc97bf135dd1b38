package meridian.client.store;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/// The hashes of an index's ids in the order of writing, from which an [IdFilter] is built without visiting each id.
/// A record holds those of one write and is part of that write, so the two survive a crash together. The keys sort
/// after every id.
final class HashLog {
    private static final int PREFIX_BYTES = IdRecords.KEY_BYTES + 1;

    private ByteBuffer hashes = ByteBuffer.allocate(0);

    /// Begins the record of a write with at most this many ids.
    void begin(int ids) {
        hashes = ByteBuffer.allocate(ids * Long.BYTES);
    }

    void add(long hash) {
        hashes.putLong(hash);
    }

    /// Those added since [#begin].
    LongBuffer hashes() {
        return hashes.slice(0, hashes.position()).asLongBuffer();
    }

    void appendTo(WriteBatch write, long idsBefore) throws RocksDBException {
        if (hashes.position() > 0) write.put(key(idsBefore), Arrays.copyOf(hashes.array(), hashes.position()));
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

    private static byte[] key(long idsBefore) {
        var key = new byte[PREFIX_BYTES + Long.BYTES];
        Arrays.fill(key, (byte) 0xFF);
        return ByteBuffer.wrap(key).putLong(PREFIX_BYTES, idsBefore).array();
    }
}
