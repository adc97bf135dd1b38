package meridian.client.day;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.client.store.RocksLogs;
import meridian.client.store.RocksOwner;
import meridian.client.store.RocksTables;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/// A RocksDB with a column family for each of some days, so that a day is never rewritten once it is closed, and goes
/// at no cost. There is no log. All families are flushed together, so a crash loses only the last writes, whole.
final class DayTables implements AutoCloseable {
    private static final long WRITE_BUFFER_BYTES = 8 << 20;
    private static final long CACHE_BYTES = 8 << 20;

    private final LRUCache cache = new LRUCache(CACHE_BYTES);

    /// Every file spans all accounts, so merging runs of like size rewrites far less than levels do.
    private final CompactionOptionsUniversal compaction = new CompactionOptionsUniversal()
            .setSizeRatio(20)
            .setMinMergeWidth(6)
            .setMaxSizeAmplificationPercent(Integer.MAX_VALUE);

    private final ColumnFamilyOptions familyOptions = new ColumnFamilyOptions()
            .setTableFormatConfig(RocksTables.within(cache))
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setCompactionOptionsUniversal(compaction)
            .setLevel0FileNumCompactionTrigger(16)
            .setLevel0SlowdownWritesTrigger(60)
            .setLevel0StopWritesTrigger(90)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setArenaBlockSize(256 << 10);

    private final DBOptions options = new DBOptions()
            .setCreateIfMissing(true)
            .setAtomicFlush(true)
            // Without this, one large sync at the end of a file would stall others on the same disk.
            .setBytesPerSync(1 << 20)
            .setStatsDumpPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2);

    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final List<ColumnFamilyHandle> handles = new ArrayList<>();
    private final TreeMap<Long, ColumnFamilyHandle> days = new TreeMap<>();
    private final RocksDB db;

    static {
        RocksDB.loadLibrary();
    }

    DayTables(Path folder) throws RocksDBException {
        try {
            List<byte[]> names = familiesIn(folder);
            var families = names.stream()
                    .map(name -> new ColumnFamilyDescriptor(name, familyOptions))
                    .toList();
            db = RocksDB.open(options, RocksLogs.checked(folder), families, handles);
            for (int i = 0; i < names.size(); i++) {
                String name = new String(names.get(i), US_ASCII);
                if (name.matches("[0-9]{1,18}")) days.put(Long.parseLong(name), handles.get(i));
            }
        } catch (RocksDBException e) {
            closeOptions();
            throw e;
        }
        try {
            RocksOwner.require(db, folder);
        } catch (RocksDBException e) {
            close();
            throw e;
        }
    }

    private static List<byte[]> familiesIn(Path folder) throws RocksDBException {
        if (!Files.exists(folder.resolve("CURRENT"))) return List.of(RocksDB.DEFAULT_COLUMN_FAMILY);
        try (var plain = new Options()) {
            List<byte[]> names = RocksDB.listColumnFamilies(plain, RocksLogs.checked(folder));
            if (names.isEmpty()) throw new RocksDBException("the tables of " + folder + " cannot be listed");
            return names;
        }
    }

    /// Also what is too damaged for RocksDB to list.
    static void delete(Path folder) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
            for (Path file : files) Files.delete(file);
        }
        Files.delete(folder);
    }

    RocksDB db() {
        return db;
    }

    /// The tables that exist, by day.
    NavigableMap<Long, ColumnFamilyHandle> days() {
        return days;
    }

    /// Makes the day's table if it is missing.
    ColumnFamilyHandle of(long day) throws RocksDBException {
        ColumnFamilyHandle table = days.get(day);
        if (table != null) return table;
        table = db.createColumnFamily(
                new ColumnFamilyDescriptor(Long.toString(day).getBytes(US_ASCII), familyOptions));
        days.put(day, table);
        handles.add(table);
        return table;
    }

    void dropBefore(long day) throws RocksDBException {
        while (!days.isEmpty() && days.firstKey() < day) {
            try (ColumnFamilyHandle table = days.pollFirstEntry().getValue()) {
                handles.remove(table);
                db.dropColumnFamily(table);
            }
        }
    }

    void write(WriteBatch batch) throws RocksDBException {
        db.write(unlogged, batch);
    }

    /// Returns once all that was written is on the disk.
    void flush() throws RocksDBException {
        try (var waiting = new FlushOptions().setAllowWriteStall(true)) {
            db.flush(waiting, handles);
        }
    }

    /// The same in the background.
    void beginFlush() throws RocksDBException {
        try (var hurried = new FlushOptions().setAllowWriteStall(true).setWaitForFlush(false)) {
            db.flush(hurried, handles);
        }
    }

    @Override
    public void close() {
        // While the handles are open, so that what is unsaved is flushed as one.
        db.cancelAllBackgroundWork(true);
        handles.forEach(ColumnFamilyHandle::close);
        db.close();
        closeOptions();
    }

    private void closeOptions() {
        unlogged.close();
        options.close();
        familyOptions.close();
        compaction.close();
        cache.close();
    }
}
