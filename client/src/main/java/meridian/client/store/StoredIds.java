package meridian.client.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.core.port.IdHash;
import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/// The part of an index that RocksDB holds. Any thread may read, and one at a time may write.
///
/// Each run gets a table file, which also has the summary that counts it. Those become durable in order, so whatever
/// survives a crash is a complete index of a shorter chain. There is no write-ahead log, whose summary could outlive
/// the files before it: see [IndexAudit].
final class StoredIds implements AutoCloseable {

    private static final System.Logger LOG = System.getLogger(StoredIds.class.getName());

    /// A further copy of the summary while the index has all ended names. An earlier release leaves it behind.
    static final byte[] NAMED = "summary-named".getBytes(US_ASCII);

    @FunctionalInterface
    interface IdSink {
        void accept(long high, long low);
    }

    private final RocksDB database;
    private final ReadOptions readOptions = new ReadOptions();
    private final ReadOptions scanOptions = new ReadOptions().setFillCache(false);

    private final Sweeper sweeper;
    private final AtomicLong writes = new AtomicLong();
    private final LongAdder lookups = new LongAdder();
    private volatile boolean hasEndedNames;

    StoredIds(RocksResources resources, Path folder) throws RocksDBException {
        database = RocksDB.open(resources.options(), RocksLogs.checked(folder));
        sweeper = new Sweeper(database, scanOptions);
    }

    Sweeper sweeper() {
        return sweeper;
    }

    static @Nullable IndexSummary summaryOf(RocksDB database) throws RocksDBException {
        byte[] stored = database.get(IndexSummary.KEY);
        return stored == null ? null : Reader.decode(stored, IndexSummary::read);
    }

    /// Visits ids in order for as long as `wanted` holds, checking every block's checksum, and returns their
    /// number.
    static long scan(RocksIterator ids, BooleanSupplier wanted, IdSink sink) throws RocksDBException {
        var key = ByteBuffer.allocateDirect(IdRecords.KEY_BYTES);
        long count = 0;
        for (ids.seekToFirst(); ids.isValid() && wanted.getAsBoolean(); ids.next()) {
            if (ids.key(key.clear()) != IdRecords.KEY_BYTES) continue;
            sink.accept(key.getLong(0), key.getLong(Long.BYTES));
            count++;
        }
        ids.status();
        return count;
    }

    @Nullable
    IndexSummary summary() throws RocksDBException {
        return summaryOf(database);
    }

    /// Reads it all, unless this release wrote it last. See [IndexAudit#readAll] for what it throws.
    void requireWhole(IndexSummary summary) throws RocksDBException {
        hasEndedNames = Arrays.equals(database.get(IndexSummary.KEY), database.get(NAMED));
        if (IndexAudit.isVouchedFor(database)) return;
        LOG.log(
                Level.INFO,
                "checking the " + summary.heldIds() + " ids that an earlier release left in " + database.getName());
        IndexAudit.readAll(database, summary);
        try (var batch = new WriteBatch();
                var how = new WriteOptions().setDisableWAL(true)) {
            IndexAudit.putVouched(batch, summary);
            database.write(how, batch);
        }
        awaitDurable();
    }

    /// See [meridian.client.core.port.GatewayStore#lacksEndedNames].
    boolean hasEndedNames() {
        return hasEndedNames;
    }

    /// Call it once they are written, while no write is under way.
    void markEndedNames() throws RocksDBException {
        try (var how = new WriteOptions().setDisableWAL(true)) {
            database.put(how, NAMED, database.get(IndexSummary.KEY));
        }
        awaitDurable();
        hasEndedNames = true;
    }

    /// How many writes have ended. A read that begins later sees them.
    long writes() {
        return writes.get();
    }

    long lookups() {
        return lookups.sum();
    }

    /// Says whether the id is here, and if so leaves its record in `records`.
    boolean load(IdRecords records, long high, long low) throws RocksDBException {
        lookups.increment();
        return database.get(readOptions, records.key(high, low), records.emptyRecord()) != RocksDB.NOT_FOUND;
    }

    byte @Nullable [] get(byte[] key) throws RocksDBException {
        lookups.increment();
        return database.get(readOptions, key);
    }

    /// Adds the ids and the summary that counts them, and starts to make them durable. That also leaves the next run an
    /// empty write buffer, where each of its ids goes at the end.
    void write(RecentIds ids, IndexSummary summary, IdRecords records) throws RocksDBException {
        try (var batch = new WriteBatch(48 * ids.count());
                var how = new WriteOptions().setDisableWAL(true);
                var soon = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            var forgotten = sweeper.sweep(batch, ids);
            for (int number : ids.sorted()) {
                batch.put(records.key(ids.high(number), ids.low(number)), records.record(ids, number));
            }
            HashLog.append(batch, ids.idsBefore(), ids.hashesFrom(0));
            IndexAudit.putVouched(batch, summary.with(forgotten));
            if (hasEndedNames) batch.put(NAMED, summary.with(forgotten).encoded());
            database.write(how, batch);
            writes.incrementAndGet();
            database.flush(soon);
        }
        RocksResources.seeToMerges(database);
    }

    /// Completes a filter that has the first `idsBefore`, unless it is no longer `wanted`, and returns how many it has.
    ///
    /// @throws DamagedIndexException if some are missing
    long fill(IdFilter filter, long idsBefore, BooleanSupplier wanted) throws RocksDBException {
        try (RocksIterator records = database.newIterator(scanOptions)) {
            records.seek(IndexSummary.KEY);
            records.status();
            if (!records.isValid()) return 0;
            IndexSummary summary = Reader.decode(records.value(), IndexSummary::read);
            boolean wouldAddForgotten = idsBefore == 0 && summary.forgotten().ids() > 0;
            long found = wouldAddForgotten ? 0 : idsBefore + HashLog.replay(records, idsBefore, wanted, filter);
            // The log only saves time. The ids themselves say whether the index is whole.
            if (found != summary.ids()) {
                found = summary.forgotten().ids()
                        + scan(records, wanted, (high, low) -> filter.add(IdHash.of(summary.salt(), high, low)));
            }
            if (found == summary.ids() || !wanted.getAsBoolean()) return found;
            throw new DamagedIndexException("it has " + found + " of " + summary.ids() + " ids", null);
        }
    }

    /// Adds the ids that came after the first `idsBefore`, and returns how many the filter then has.
    long fillSince(long idsBefore, IdFilter filter) throws RocksDBException {
        try (RocksIterator records = database.newIterator(scanOptions)) {
            return idsBefore + HashLog.replay(records, idsBefore, () -> true, filter);
        }
    }

    /// See [HashLog#lastOf].
    OptionalLong lastHashOf(long ids) throws RocksDBException {
        try (RocksIterator records = database.newIterator(scanOptions)) {
            return HashLog.lastOf(records, ids);
        }
    }

    /// Returns once no crash can undo the writes that have ended.
    void awaitDurable() throws RocksDBException {
        try (var waiting = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            database.flush(waiting);
        }
    }

    /// Writes a consistent copy into a new folder, by hard links where it can.
    void copyTo(Path folder) throws RocksDBException {
        try (var checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(folder.toString());
        }
    }

    @Override
    public void close() {
        database.close();
        readOptions.close();
        scanOptions.close();
    }
}
