package meridian.client.table;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import meridian.client.UnavailableException;
import meridian.client.store.Chores;
import meridian.client.store.RocksLogs;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;

/// [Tables] in an open RocksDB, with a column family for each. Its first failure ends it.
final class OpenTables implements Tables, AutoCloseable {
    @FunctionalInterface
    interface Use<T extends @Nullable Object> {
        T of(RocksDB db) throws RocksDBException;
    }

    private final RocksDB db;
    private final Map<Table, ColumnFamilyHandle> families = new ConcurrentHashMap<>();

    /// Each use shares it, so that nothing native is freed under one.
    private final ReadWriteLock using = new ReentrantReadWriteLock();

    private final Chores syncs = new Chores();

    /// Shared by all who ask before it begins.
    private final AtomicReference<@Nullable CompletableFuture<Boolean>> nextSync = new AtomicReference<>();

    private final AtomicReference<@Nullable RocksDBException> failure = new AtomicReference<>();
    private volatile boolean isClosed;

    /// The logged tables are made first, so that every log has the same numbers for them.
    OpenTables(Path folder) throws RocksDBException {
        this(folder, false);
    }

    OpenTables(Path folder, boolean onlyReads) throws RocksDBException {
        // A copy of an earlier release's store has no mirror.
        var tables =
                new LinkedHashSet<>(onlyReads ? List.of(Table.KEPT) : List.of(Table.KEPT, Table.PARTIES, Table.MIRROR));
        String path = RocksLogs.checked(folder);
        if (Files.exists(folder.resolve("CURRENT"))) {
            try (var plain = new Options()) {
                for (byte[] name : RocksDB.listColumnFamilies(plain, path))
                    tables.add(new Table(new String(name, US_ASCII)));
            }
        }
        var handles = new ArrayList<ColumnFamilyHandle>();
        var descriptors = tables.stream().map(TableOptions::familyOf).toList();
        db = onlyReads
                ? RocksDB.openReadOnly(TableOptions.GLANCE, path, descriptors, handles)
                : RocksDB.open(TableOptions.DATABASE, path, descriptors, handles);
        for (Table table : tables) families.put(table, handles.get(families.size()));
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return this.<byte @Nullable []>use(_ -> {
            ColumnFamilyHandle family = families.get(table);
            // RocksDB's multiGetAsList would report a damaged row as absent.
            return family == null ? null : db.get(family, key);
        });
    }

    @Override
    public void scan(Table table, byte[] from, Visitor visitor) {
        walk(table, from, true, visitor);
    }

    @Override
    public void scanBack(Table table, byte[] from, Visitor visitor) {
        walk(table, from, false, visitor);
    }

    private void walk(Table table, byte[] from, boolean isUpwards, Visitor visitor) {
        var _ = use(_ -> {
            ColumnFamilyHandle family = families.get(table);
            if (family == null) return false;
            try (RocksIterator rows = db.newIterator(family)) {
                if (isUpwards) rows.seek(from);
                else rows.seekForPrev(from);
                while (rows.isValid() && visitor.visit(rows.key(), rows.value())) {
                    requireOpen();
                    if (isUpwards) rows.next();
                    else rows.prev();
                }
                rows.status();
            }
            return true;
        });
    }

    @Override
    public void write(TableChanges changes) {
        if (changes.rows().isEmpty()) return;
        var _ = use(_ -> {
            try (var batch = new WriteBatch()) {
                for (TableChanges.Row row : changes.rows()) {
                    byte[] value = row.value();
                    if (value == null) batch.delete(familyOf(row.table()), row.key());
                    else batch.put(familyOf(row.table()), row.key(), value);
                }
                db.write(changes.isLogged() ? TableOptions.LOGGED : TableOptions.UNLOGGED, batch);
            }
            return changes;
        });
    }

    @Override
    public CompletableFuture<Boolean> sync() {
        var mine = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> earlier = nextSync.compareAndExchange(null, mine);
        if (earlier != null) return earlier.copy();
        syncs.execute(() -> {
            nextSync.set(null);
            mine.complete(syncNow());
        });
        return mine.copy();
    }

    private boolean syncNow() {
        try {
            return use(_ -> {
                db.syncWal();
                return true;
            });
        } catch (UnavailableException _) {
            return false;
        }
    }

    @Override
    public void save() {
        flush(true);
    }

    @Override
    public void beginToSave() {
        flush(false);
    }

    private void flush(boolean waits) {
        var _ = use(_ -> {
            try (var options = new FlushOptions().setAllowWriteStall(true).setWaitForFlush(waits)) {
                // A table that was made meanwhile would be left out, while the position that counts on it is saved.
                synchronized (families) {
                    db.flush(options, List.copyOf(families.values()));
                }
            }
            return waits;
        });
    }

    @Override
    public Set<Table> all() {
        return use(_ -> Set.copyOf(families.keySet()));
    }

    @Override
    public void create(Table table) {
        var _ = use(_ -> familyOf(table));
    }

    @Override
    public void drop(Table view) {
        if (view.isLogged()) throw new IllegalArgumentException(view + " is no view");
        if (!families.containsKey(view)) return;
        using.writeLock().lock();
        try {
            var _ = use(_ -> {
                try (ColumnFamilyHandle family = families.remove(view)) {
                    if (family != null) db.dropColumnFamily(family);
                }
                return view;
            });
        } finally {
            using.writeLock().unlock();
        }
    }

    @Override
    public void erase(Table table, byte[] from, byte[] until) {
        var _ = use(_ -> {
            ColumnFamilyHandle family = families.get(table);
            if (family == null) return false;
            db.deleteFilesInRanges(family, List.of(from, until), false);
            // For the files that also have other rows, which lose these at their next merge.
            db.deleteRange(family, table.isLogged() ? TableOptions.LOGGED : TableOptions.UNLOGGED, from, until);
            return true;
        });
    }

    /// Links its files, as of now, into a folder that must not exist. A failure may be the copy's, so it ends nothing.
    void copyTo(Path folder) throws RocksDBException {
        using.readLock().lock();
        try {
            requireOpen();
            // Each copy flushes one more.
            SmallFiles.mergeSome(db, familyOf(Table.MIRROR));
            try (Checkpoint checkpoint = Checkpoint.create(db)) {
                checkpoint.createCheckpoint(folder.toString());
            }
        } finally {
            using.readLock().unlock();
        }
    }

    /// Leaves no trace of a table's rows in any file.
    void purge(Table table) {
        var all = new TableChanges();
        scan(table, new byte[0], (key, _) -> {
            all.delete(table, key);
            return true;
        });
        write(all);
        save();
        var _ = use(_ -> {
            try (var whole = new CompactRangeOptions().setBottommostLevelCompaction(BottommostLevelCompaction.kForce)) {
                db.compactRange(familyOf(table), null, null, whole);
            }
            return table;
        });
    }

    /// Null while it has not failed.
    @Nullable
    RocksDBException failure() {
        return failure.get();
    }

    void fail(RocksDBException cause) {
        failure.compareAndSet(null, cause);
    }

    <T extends @Nullable Object> T use(Use<T> use) {
        using.readLock().lock();
        try {
            requireOpen();
            return use.of(db);
        } catch (RocksDBException e) {
            fail(e);
            throw TableFolder.unavailable(e);
        } finally {
            using.readLock().unlock();
        }
    }

    private void requireOpen() {
        RocksDBException cause = failure.get();
        if (cause != null) throw TableFolder.unavailable(cause);
        if (isClosed) throw new UnavailableException("the gateway's store has been closed");
    }

    private ColumnFamilyHandle familyOf(Table table) throws RocksDBException {
        ColumnFamilyHandle family = families.get(table);
        if (family != null) return family;
        synchronized (families) {
            family = families.get(table);
            if (family == null) family = db.createColumnFamily(TableOptions.familyOf(table));
            families.put(table, family);
            return family;
        }
    }

    @Override
    public void close() {
        isClosed = true;
        using.writeLock().lock();
        try {
            if (!db.isOwningHandle()) return;
            // While the handles are open, so that what is unsaved is flushed as one.
            db.cancelAllBackgroundWork(true);
            families.values().forEach(ColumnFamilyHandle::close);
            db.close();
        } finally {
            using.writeLock().unlock();
        }
    }
}
