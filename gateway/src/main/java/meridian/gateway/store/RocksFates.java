package meridian.gateway.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.client.UnavailableException;
import meridian.client.store.DiskFaults;
import meridian.client.store.RocksLogs;
import meridian.client.store.RocksOwner;
import meridian.client.store.RocksTables;
import meridian.gateway.iso.Gist;
import meridian.gateway.letter.Ticket;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/// The [FateStore] in a gateway's data folder. Only gists are logged, since the feed cannot give them
/// again. Otherwise RocksDB could replay a later position over entries that it has lost.
public final class RocksFates implements FateStore {
    /// It is shorter than an id.
    static final int GIST_KEY_BYTES = 2 * Long.BYTES - 1;

    private static final byte[] POSITION = {0};

    /// A copy of the position while the index is checked. Release 5.0.0 moves only the position itself.
    private static final byte[] CHECKED = {1};

    private static final long WRITE_BUFFER_BYTES = 4 << 20;
    private static final int FILTER_BITS_PER_KEY = 10;

    /// A bad sector can hold up each read for seconds.
    private static final Duration SALVAGE_PAUSE = Duration.ofSeconds(30);

    static {
        RocksDB.loadLibrary();
    }

    /// For all the banks of a process.
    private static final Cache CACHE = new LRUCache(32 << 20);

    private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
    private final Options options = new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            // Nearly every id that is looked up is new.
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setTableFormatConfig(RocksTables.within(CACHE, filter))
            // No gist depends on another.
            .setWalRecoveryMode(WALRecoveryMode.SkipAnyCorruptedRecords)
            .setStatsDumpPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2);
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
    private final Path folder;
    private final GistSalvage salvage;
    private @Nullable RocksDB db;
    private boolean isChecked;
    private boolean isSalvaged;
    private long nextSalvageNanos = System.nanoTime();

    /// Once it is set, every use fails. Its reader is ahead of what the next opening will find.
    private @Nullable String failure;

    private interface Access<T> {
        T on(RocksDB db) throws RocksDBException, IOException;
    }

    /// It opens at its first use.
    public RocksFates(Path folder) {
        this.folder = folder;
        salvage = new GistSalvage(folder, options);
    }

    @Override
    public Position position() {
        return read(POSITION, in -> new Position(in.u64(), (int) in.i64()), Position.START);
    }

    @Override
    public List<Fate> fatesOf(UUID id) {
        return read(keyOf(id), in -> in.list(in.remaining(), Fate::read), List.of());
    }

    @Override
    public void write(Map<UUID, List<Fate>> fates, List<Named> named, Position position) {
        var _ = access(open -> {
            try (var batch = new WriteBatch()) {
                for (var each : fates.entrySet())
                    batch.put(
                            keyOf(each.getKey()),
                            new Writer().list(each.getValue()).toBytes());
                for (Named each : named) batch.put(keyOf(each), each.fate().encoded());
                byte[] place = new Writer()
                        .u64(position.height())
                        .i64(position.restarts())
                        .toBytes();
                batch.put(POSITION, place);
                if (isChecked) batch.put(CHECKED, place);
                open.write(unlogged, batch);
                return position;
            }
        });
    }

    @Override
    public List<Fate> fatesNamed(long name) {
        byte[] prefix = prefixOf(name).toBytes();
        return access(open -> {
            var fates = new ArrayList<Fate>();
            try (RocksIterator rows = open.newIterator()) {
                rows.seek(prefix);
                for (int ofPayer = 0; rows.isValid() && Arrays.mismatch(prefix, rows.key()) == prefix.length; ) {
                    Fate fate = Reader.decode(rows.value(), Fate::read);
                    ofPayer = !fates.isEmpty() && fates.getLast().payer() == fate.payer() ? ofPayer + 1 : 1;
                    fates.add(fate);
                    if (ofPayer < MOST_OF_A_NAME) rows.next();
                    else rows.seek(keyOf(name, fate.payer() + 1, 0, 0));
                }

                rows.status();
            }
            return fates;
        });
    }

    @Override
    public Optional<Fate> lastNamed(long name, int payer) {
        byte[] prefix = prefixOf(name).toBytes();
        return access(open -> {
            try (RocksIterator rows = open.newIterator()) {
                rows.seekForPrev(keyOf(name, payer + 1, 0, 0));
                rows.status();
                if (!rows.isValid() || Arrays.mismatch(prefix, rows.key()) != prefix.length) return Optional.empty();
                return Optional.of(Reader.decode(rows.value(), Fate::read)).filter(fate -> fate.payer() == payer);
            }
        });
    }

    /// It is longer than an id, so that no id lies among the keys that have it.
    private static Writer prefixOf(long name) {
        return new Writer().i64(0).u8(1).i64(name);
    }

    private static byte[] keyOf(Named named) {
        Fate fate = named.fate();
        return keyOf(named.name(), fate.payer(), fate.height(), fate.index());
    }

    private static byte[] keyOf(long name, int payer, long height, int index) {
        byte[] rest = ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES)
                .putInt(payer)
                .putLong(height)
                .putInt(index)
                .array();
        return prefixOf(name).raw(rest).toBytes();
    }

    @Override
    public Optional<Gist> gistOf(Ticket.Ref offer) {
        Optional<Gist> found = read(gistKeyOf(offer), in -> Optional.of(Gist.read(in)), Optional.empty());
        if (found.isPresent() || isSalvaged || System.nanoTime() - nextSalvageNanos < 0) return found;
        isSalvaged = access(salvage::bringInto);
        nextSalvageNanos = System.nanoTime() + SALVAGE_PAUSE.toNanos();
        return gistOf(offer);
    }

    @Override
    public void keepGist(Ticket.Ref offer, Gist gist) {
        var _ = access(open -> {
            open.put(gistKeyOf(offer), gist.encoded());
            return gist;
        });
    }

    private static byte[] gistKeyOf(Ticket.Ref offer) {
        return Arrays.copyOf(offer.encoded(), GIST_KEY_BYTES);
    }

    @Override
    public void rewind(Position position) {
        var _ = access(open -> {
            try (RocksIterator rows = open.newIterator()) {
                for (rows.seekToFirst(); rows.isValid(); rows.next()) rewind(open, rows, position.height());
                rows.status();
            }
            return position;
        });
        write(Map.of(), List.of(), position);
    }

    private void rewind(RocksDB open, RocksIterator row, long height) throws RocksDBException {
        byte[] key = row.key();
        // The positions, the owner and gists have shorter keys.
        if (key.length < 2 * Long.BYTES) return;
        List<Fate> all = Reader.decode(
                row.value(),
                in -> key.length == 2 * Long.BYTES ? in.list(in.remaining(), Fate::read) : List.of(Fate.read(in)));
        List<Fate> kept = all.stream().filter(fate -> fate.height() < height).toList();
        if (kept.isEmpty()) open.delete(unlogged, key);
        else if (kept.size() < all.size())
            open.put(unlogged, key, new Writer().list(kept).toBytes());
    }

    @Override
    public boolean isChecked() {
        return access(_ -> isChecked);
    }

    @Override
    public void markChecked() {
        isChecked = access(open -> {
            byte[] position = open.get(POSITION);
            if (position != null) open.put(unlogged, CHECKED, position);
            try (var waiting = new FlushOptions()) {
                open.flush(waiting);
            }
            return true;
        });
    }

    @Override
    public @Nullable UUID scan(@Nullable UUID after, int most, Consumer<List<Fate>> each) {
        Optional<UUID> last = access(open -> {
            try (var once = new ReadOptions().setFillCache(false);
                    RocksIterator rows = open.newIterator(once)) {
                rows.seek(after == null ? POSITION : Arrays.copyOf(keyOf(after), 2 * Long.BYTES + 1));
                for (int seen = 1; rows.isValid(); rows.next(), seen++) {
                    if (rows.key().length != 2 * Long.BYTES) continue;
                    each.accept(Reader.decode(rows.value(), in -> in.list(in.remaining(), Fate::read)));
                    if (seen >= most) return Optional.of(Reader.decode(rows.key(), Ticket::readId));
                }
                rows.status();
                return Optional.empty();
            }
        });
        return last.orElse(null);
    }

    private void closeDatabase() {
        if (db != null) db.close();
        db = null;
    }

    @Override
    public void clear() {
        closeDatabase();
        try {
            RocksDB.destroyDB(folder.toString(), options);
        } catch (RocksDBException e) {
            throw new UncheckedIOException(new IOException("cannot delete " + folder, e));
        }
    }

    @Override
    public void close() {
        closeDatabase();
        unlogged.close();
        options.close();
        filter.close();
    }

    private <T> T read(byte[] key, Function<Reader, T> read, T absent) {
        return access(open -> {
            byte[] stored = open.get(key);
            return stored == null ? absent : Reader.decode(stored, read);
        });
    }

    private <T> T access(Access<T> access) {
        if (failure == null) {
            try {
                return access.on(db == null ? open() : db);
            } catch (RocksDBException | IOException e) {
                closeDatabase();
                failure = "is tried again: " + e.getMessage();
                if (e instanceof RocksDBException rocks && DiskFaults.isDamage(rocks)) beginAnew(rocks);
            }
        }
        throw new UnavailableException("the index of credits failed, and " + failure);
    }

    private RocksDB open() throws RocksDBException, IOException {
        salvage.holdTables();
        RocksDB opened = RocksDB.open(options, RocksLogs.checked(folder));
        db = opened;
        RocksOwner.require(opened, folder);
        isSalvaged = salvage.bringInto(opened);
        isChecked = Arrays.equals(opened.get(POSITION), opened.get(CHECKED));
        return opened;
    }

    private void beginAnew(RocksDBException damage) {
        try {
            salvage.setAside();
            clear();
            failure = "is begun anew: " + damage.getMessage();
        } catch (IOException e) {
            failure += ", and then " + e;
        }
    }

    private static byte[] keyOf(UUID id) {
        return Ticket.writeId(new Writer(2 * Long.BYTES), id).toBytes();
    }
}
