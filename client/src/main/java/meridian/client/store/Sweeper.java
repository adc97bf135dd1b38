package meridian.client.store;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import meridian.client.StampedIds;
import meridian.client.store.IndexSummary.Forgotten;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/// Drops the [StampedIds] that are behind an index's floor, some with each write. They sort by their stamps, so they go
/// as a few ranges between the other ids. It belongs to the thread that stores, but for the floor.
final class Sweeper {
    /// Twice what a write can add.
    static final int MOST_KEYS_AT_ONCE = 1 << 19;

    private final RocksDB database;
    private final ReadOptions scanning;

    private volatile long floorMs;
    private volatile long wantedMergeSeconds;
    private volatile long logNeededFrom;
    private volatile Forgotten forgotten = Forgotten.NOTHING;

    /// No key below it is to be dropped.
    private byte[] next = keyAt(StampedIds.EARLIEST_MS);

    private long loggedFrom;
    private long mergeSeconds;

    Sweeper(RocksDB database, ReadOptions scanning) {
        this.database = database;
        this.scanning = scanning;
    }

    /// Before any other use.
    void resume(Forgotten stored) {
        forgotten = stored;
        floorMs = stored.floorMs();
    }

    /// At or above the floor of every write that has begun.
    long floorMs() {
        return floorMs;
    }

    /// One thread calls it.
    void raiseFloor(long toMs, Duration horizon) {
        wantedMergeSeconds = Math.max(1, horizon.toSeconds() / 2);
        floorMs = Math.max(floorMs, toMs);
    }

    /// As of the last write that has begun.
    Forgotten forgotten() {
        return forgotten;
    }

    /// No filter that is being built will ask the [HashLog] for the first `ids`.
    void releaseLogBefore(long ids) {
        logNeededFrom = ids;
    }

    /// Begins a write with its deletions, and returns what its summary must say.
    ///
    /// @param added by the same write
    Forgotten sweep(WriteBatch write, RecentIds added) throws RocksDBException {
        long floor = floorMs;
        if (floor <= StampedIds.EARLIEST_MS) return forgotten;
        planMerges();
        forgotten = new Forgotten(floor, forgotten.ids() + dropSome(write, floor));
        // The log keeps as many as the index does, which is all that a saved filter can lack.
        long unneeded = Math.min(logNeededFrom, forgotten.ids());
        if (unneeded > loggedFrom) write.deleteRange(HashLog.key(loggedFrom), HashLog.key(unneeded));
        loggedFrom = Math.max(loggedFrom, unneeded);
        long earliestMs = floor;
        for (int i = 0; i < added.count(); i++)
            earliestMs = Math.min(earliestMs, StampedIds.stampOf(added.high(i), added.low(i)));
        if (Arrays.compareUnsigned(keyAt(earliestMs), next) < 0) next = keyAt(earliestMs);
        return forgotten;
    }

    private int dropSome(WriteBatch write, long floor) throws RocksDBException {
        byte[] end = keyAt(floor);
        if (Arrays.equals(next, end)) return 0;
        int dropped = 0;
        byte[] rangeStart = null;
        try (RocksIterator keys = database.newIterator(scanning)) {
            keys.seek(next);
            for (int seen = 0; keys.isValid(); keys.next(), seen++) {
                byte[] key = keys.key();
                if (Arrays.compareUnsigned(key, end) >= 0) break;
                if (seen == MOST_KEYS_AT_ONCE) {
                    end = key;
                    break;
                }
                if (isStamped(key)) {
                    dropped++;
                    if (rangeStart == null) rangeStart = key;
                } else if (rangeStart != null) {
                    write.deleteRange(rangeStart, key);
                    rangeStart = null;
                }
            }
            keys.status();
        }
        if (rangeStart != null) write.deleteRange(rangeStart, end);
        next = end;
        return dropped;
    }

    /// The disk gets its space back only when RocksDB merges its oldest run.
    private void planMerges() throws RocksDBException {
        if (mergeSeconds == wantedMergeSeconds) return;
        mergeSeconds = wantedMergeSeconds;
        database.setOptions(MutableColumnFamilyOptions.builder()
                .setPeriodicCompactionSeconds(mergeSeconds)
                .build());
    }

    private static boolean isStamped(byte[] key) {
        var id = ByteBuffer.wrap(key);
        return key.length == IdRecords.KEY_BYTES && StampedIds.stampOf(id.getLong(), id.getLong()) != StampedIds.NONE;
    }

    private static byte[] keyAt(long stampMs) {
        return ByteBuffer.allocate(IdRecords.KEY_BYTES)
                .putLong(StampedIds.lowestHighAt(stampMs))
                .array();
    }
}
