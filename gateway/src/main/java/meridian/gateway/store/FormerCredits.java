package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import meridian.client.store.DiskFaults;
import meridian.client.store.RocksLogs;
import meridian.client.store.RocksResources;
import meridian.client.table.TableChanges;
import meridian.client.table.TableFolder;
import meridian.client.view.FeedReader.Position;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool.Mark;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WALRecoveryMode;

/// Moves the indexes of credits of releases 4.0.0 and 5.0.0, and the inbox's mark, into the store. Each folder goes
/// only once the store has saved all that it needs of it, so a crash may come at any step. One thread migrates, and any
/// may read the progress.
final class FormerCredits {
    private static final System.Logger LOG = System.getLogger(FormerCredits.class.getName());
    private static final byte[] POSITION = {0};

    /// A copy of the position, unless release 5.0.0 wrote last.
    private static final byte[] CHECKED = {1};

    private static final int ID_KEY_BYTES = 16;
    private static final int NAME_KEY_BYTES = 33;
    private static final int NAME_AT = 9;

    /// How many rows it has taken, of about how many.
    record Progress(long rows, long ofRows) {}

    @FunctionalInterface
    private interface Reading<T> {
        T of(RocksDB index) throws RocksDBException;
    }

    private final TableFolder store;
    private final long owner;

    /// It lacks entries of today's. Its position was that of the oldest credit that the bank's system had yet to take.
    private final Path fourth;

    private final Path fifth;
    private final Path markFile;
    private volatile @Nullable Progress progress;

    FormerCredits(Path data, String whose, TableFolder store, long owner) {
        this.store = store;
        this.owner = owner;
        fourth = data.resolve("credits.1-" + whose);
        fifth = data.resolve("credits.2-" + whose);
        markFile = data.resolve("inbox-mark.1-" + whose);
    }

    boolean mayExist() {
        return !Files.notExists(fourth) || !Files.notExists(fifth);
    }

    /// Null unless it is taking the rows of an index.
    @Nullable
    Progress progress() {
        return progress;
    }

    /// @throws IOException if the error may pass
    void migrate(long nowMs) throws IOException {
        if (!mayExist()) return;
        var kept = new KeptRows(store.open(), owner);
        Mark mark = markIn(DiskFaults.read(markFile));
        if (mark == null && kept.mark() == null && Files.exists(fourth)) mark = read(fourth, FormerCredits::markOf);
        if (mark != null) kept.putMark(mark, kept.mark(), nowMs);
        if (!kept.tables().sync().join()) throw new IOException("cannot save the mark of " + markFile);
        DurableFiles.deleteTree(fourth);
        if (Files.notExists(fifth)) return;

        // If the store has credits, the gateway has gone back to that release for a while.
        var rows = new CreditRows(kept.tables());
        if (Position.of(CreditRows.VIEW, rows.tables()).height() == 0) {
            try {
                var _ = read(fifth, index -> copy(index, rows));
            } finally {
                progress = null;
            }
        }
        DurableFiles.delete(fifth.resolve("CURRENT"));
        store.takePartiesOf(fifth);
        DurableFiles.deleteTree(fifth);
    }

    /// Release 5.0.0 passes over old credits if it finds no mark, so a gateway that goes back to it must find one. Any
    /// earlier one only repeats credits.
    void leaveMark(Mark mark, boolean replaces) throws IOException {
        if (replaces || Files.notExists(markFile)) DurableFiles.replace(markFile, encode(mark));
    }

    private Position copy(RocksDB index, CreditRows rows) throws RocksDBException {
        byte[] named = index.get("owner".getBytes(UTF_8));
        if (named != null && !fifth.endsWith(new String(named, UTF_8)))
            throw new RocksDBException("it has the files of another bank");
        Position position = positionOf(index);
        long doubtedBelow = Arrays.equals(index.get(POSITION), index.get(CHECKED)) ? 0 : position.height();
        long allRows = index.getLongProperty("rocksdb.estimate-num-keys");
        rows.clear();
        var changes = new TableChanges();
        try (var once = new ReadOptions().setFillCache(false);
                RocksIterator row = index.newIterator(once)) {
            long count = 0;
            for (row.seekToFirst(); row.isValid(); row.next()) {
                if (count++ % 1024 == 0) progress = new Progress(count, Math.max(count, allRows));
                copy(row.key(), row, doubtedBelow, rows, changes);
                rows.writeIfMany(changes);
            }
            row.status();
        }
        rows.tables().write(position.addTo(changes, CreditRows.VIEW));
        rows.tables().save();
        return position;
    }

    private static void copy(byte[] key, RocksIterator row, long doubtedBelow, CreditRows rows, TableChanges changes) {
        if (key.length == NAME_KEY_BYTES)
            rows.addName(ByteBuffer.wrap(key).getLong(NAME_AT), Reader.decode(row.value(), Fate::read), changes);
        if (key.length != ID_KEY_BYTES) return;
        List<Fate> known = Reader.decode(row.value(), in -> in.list(in.remaining(), Fate::read));
        UUID id = Reader.decode(key, Ticket::readId);
        List<Fate> credits = known.stream().filter(Fate::isCredit).toList();
        List<Fate> unpaid = known.stream().filter(fate -> !fate.isCredit()).toList();
        if (!credits.isEmpty()) rows.put(id, credits, changes);
        if (!unpaid.isEmpty()) rows.putUnpaid(id, unpaid, changes);
        for (Fate fate : unpaid) {
            if (fate.height() < doubtedBelow && mayHideCredit(fate, credits))
                CreditRows.doubt(fate.height(), true, changes);
        }
    }

    /// Release 5.0.0 could leave the rejection of an offer in the place of the credit that had ended it.
    private static boolean mayHideCredit(Fate unpaid, List<Fate> credits) {
        return unpaid.verdict().code().equals(Fates.ID_REUSED.code())
                && credits.stream().noneMatch(credit -> credit.payer() == unpaid.payer());
    }

    private static Mark markOf(RocksDB index) throws RocksDBException {
        Position owed = positionOf(index);
        return new Mark(owed.height(), 0, owed.restarts());
    }

    private static Position positionOf(RocksDB index) throws RocksDBException {
        byte[] stored = index.get(POSITION);
        return stored == null
                ? new Position(1, 0)
                : Reader.decode(stored, in -> new Position(in.u64(), (int) Math.max(0, in.i64())));
    }

    /// Null if it is damaged.
    private static <T> @Nullable T read(Path folder, Reading<T> reading) throws IOException {
        RocksResources.requireLibrary();
        try (var options = new Options().setWalRecoveryMode(WALRecoveryMode.SkipAnyCorruptedRecords);
                RocksDB index = RocksDB.openReadOnly(options, RocksLogs.checked(folder))) {
            return reading.of(index);
        } catch (RocksDBException | MalformedException e) {
            if (e instanceof RocksDBException rocks && !DiskFaults.isDamage(rocks)) throw new IOException(e);
            LOG.log(
                    Level.WARNING,
                    folder + " is damaged, so the credits come from a backup or the feed: " + e.getMessage());
            return null;
        }
    }

    private static @Nullable Mark markIn(byte[] stored) {
        Optional<Mark> mark = Mark.atStartOf(stored);
        return mark.filter(each -> Arrays.equals(stored, encode(each))).orElse(null);
    }

    private static byte[] encode(Mark mark) {
        return new Writer().put(mark).put(Sha256.of("inbox-mark/1", mark)).toBytes();
    }
}
