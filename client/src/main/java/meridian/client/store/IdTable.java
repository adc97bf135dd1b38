package meridian.client.store;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.BooleanSupplier;
import meridian.client.core.GatewayStore.Addition;
import meridian.client.core.GatewayStore.DamagedIndexException;
import meridian.client.core.GatewayStore.Entry;
import meridian.client.core.GatewayStore.Marker;
import meridian.client.core.IdHash;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.OperationCursor;
import meridian.protocol.wire.MalformedException;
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

/// One open RocksDB of ids behind an [IdFilter]. One thread finds, one writes, and a third builds filters.
///
/// There is no write-ahead log. RocksDB makes whole write buffers durable in order, and the marker is in the same
/// buffer as its ids, so whatever survives a crash is a complete index of a shorter chain.
final class IdTable implements AutoCloseable {
    @FunctionalInterface
    interface IdSink {
        void accept(long high, long low);
    }

    private final RocksDB database;
    private final ReadOptions readOptions = new ReadOptions();
    private final ReadOptions scanOptions = new ReadOptions().setFillCache(false);
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final WriteBatch pending = new WriteBatch();
    private final SortedRecords sorted = new SortedRecords(8192);
    private final HashLog log = new HashLog();
    private final long salt;
    private final IdRecords forFinding;
    private final IdRecords forWriting;
    private volatile IndexSummary summary;

    /// Null until the first has been built from the disk. RocksDB's own filters serve meanwhile.
    private volatile @Nullable IdFilter filter;

    private volatile @Nullable DamagedIndexException damage;
    private volatile boolean closing;
    private boolean writeUnfinished;
    private boolean building;
    private @Nullable Thread builder;

    private IdTable(RocksDB database, IndexSummary summary) {
        this.database = database;
        this.summary = summary;
        salt = summary.salt();
        forFinding = new IdRecords(salt);
        forWriting = new IdRecords(salt);
        if (summary.ids() == 0) filter = new IdFilter(0);
    }

    /// Opens the table in a folder, or makes an empty one for this ledger and bank.
    static IdTable open(RocksResources resources, Path folder, Hash ledger, int bank) throws RocksDBException {
        RocksDB database = RocksDB.open(resources.options(), folder.toString());
        try {
            IndexSummary stored = summaryOf(database);
            long salt = new SecureRandom().nextLong();
            var table = new IdTable(
                    database, stored != null ? stored : new IndexSummary(ledger, bank, salt, 0, Marker.START));
            table.renewFilterIfDue();
            return table;
        } catch (RocksDBException | MalformedException e) {
            database.close();
            throw e;
        }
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

    IndexSummary summary() {
        return summary;
    }

    @Nullable
    Entry find(long high, long low, byte[] attempt, int start, int end) throws RocksDBException {
        if (damage != null) throw damage;
        return mayHold(high, low) && load(forFinding, high, low) ? forFinding.decode(attempt, start, end) : null;
    }

    synchronized void write(List<Addition> additions) throws RocksDBException {
        if (damage != null) throw damage;
        // After a failed write, a later one would move the marker over the gap.
        if (writeUnfinished) throw new IllegalStateException("an earlier write to the index failed");
        writeUnfinished = true;
        long ids = summary.ids();
        boolean allNew = additions.stream().allMatch(Addition::allNew);
        int count =
                additions.stream().mapToInt(added -> added.outcomes().length).sum();
        var firsts = new FirstIds(salt, allNew ? 0 : count);
        pending.clear();
        log.begin(count);
        for (Addition addition : additions) {
            var operation = new OperationCursor(summary.bank(), addition.operations());
            for (int i = 0; operation.next(); i++) {
                long high = operation.idHigh();
                long low = operation.idLow();
                // Only a bank that signs batches by hand repeats an id, and its first outcome stands.
                if (!allNew && (!firsts.add(high, low) || (mayHold(high, low) && load(forWriting, high, low))))
                    continue;
                log.add(IdHash.of(salt, high, low));
                if (sorted.isFull()) sorted.moveTo(pending);
                sorted.add(high, low, forWriting.record(addition, i, operation));
                ids++;
            }
        }
        sorted.moveTo(pending);
        log.appendTo(pending, summary.ids());
        IdFilter current = filter;
        if (current != null) current.addAll(log.hashes());
        IndexSummary next = summary.with(ids, additions.getLast().marker());
        pending.put(IndexSummary.KEY, next.encoded());
        database.write(writeOptions, pending);
        summary = next;
        writeUnfinished = false;
        renewFilterIfDue();
    }

    /// Starts to make all that has been written durable.
    void flush() throws RocksDBException {
        try (var options = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            database.flush(options);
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
        closing = true;
        if (builder != null) Threads.join(builder);
        database.close();
        pending.close();
        writeOptions.close();
        readOptions.close();
        scanOptions.close();
    }

    private boolean mayHold(long high, long low) {
        IdFilter current = filter;
        return current == null || current.mayHold(IdHash.of(salt, high, low));
    }

    private boolean load(IdRecords records, long high, long low) throws RocksDBException {
        return database.get(readOptions, records.key(high, low), records.emptyRecord()) != RocksDB.NOT_FOUND;
    }

    private synchronized void renewFilterIfDue() {
        IdFilter current = filter;
        long ids = summary.ids();
        if (building || (current != null && !current.isOutgrown(ids))) return;
        if (builder != null) Threads.join(builder);
        building = true;
        RocksIterator records = database.newIterator(scanOptions);
        builder = Thread.ofPlatform().name("id-filter").daemon().start(() -> {
            try (records) {
                buildFilter(records, ids);
            } catch (RocksDBException e) {
                damage = new DamagedIndexException(String.valueOf(e.getMessage()), e);
            }
        });
    }

    /// From the ids that there were when `records` was made, and then from those written since. Writing waits only for
    /// the last few.
    private void buildFilter(RocksIterator records, long ids) throws RocksDBException {
        var next = new IdFilter(ids);
        long found = HashLog.replay(records, 0, this::isOpen, next);
        // The log only saves time. The ids themselves say whether the index is whole.
        if (found != ids) found = scan(records, this::isOpen, (high, low) -> next.add(IdHash.of(salt, high, low)));
        if (!isWhole(found, ids)) return;
        found += replaySince(found, next);
        synchronized (this) {
            if (writeUnfinished || !isWhole(found + replaySince(found, next), summary.ids())) return;
            filter = next;
            building = false;
        }
    }

    private long replaySince(long idsBefore, IdFilter next) throws RocksDBException {
        try (RocksIterator records = database.newIterator(scanOptions)) {
            return HashLog.replay(records, idsBefore, this::isOpen, next);
        }
    }

    private boolean isWhole(long found, long expected) {
        if (found != expected && isOpen()) {
            damage = new DamagedIndexException("it has " + found + " of " + expected + " ids", null);
        }
        return found == expected;
    }

    private boolean isOpen() {
        return !closing;
    }
}
