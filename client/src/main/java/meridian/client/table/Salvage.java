package meridian.client.table;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import meridian.client.store.DiskFaults;
import meridian.client.store.RocksLogs;
import meridian.client.store.RocksOwner;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/// Carries the logged rows of a store that is given up over to the next, since the feed cannot give them again. Its
/// files wait in a folder until their rows are safe, so a crash or a passing error may come between any two steps.
///
/// @param store the folder of the store
record Salvage(Path store) {
    static final String FOLDER = "salvage";

    private static final System.Logger LOG = System.getLogger(Salvage.class.getName());

    /// Marks a file of release 5.0.0's index of credits. That has one table, whose keys of this length are of parties.
    private static final String FORMER = "former-";

    private static final int FORMER_KEY_BYTES = 15;

    /// Above the number of any file of a new database.
    private static final String LATE_LOG = "999999.log";

    private static final int ROWS_AT_ONCE = 1000;
    private static final Set<Table> LOGGED = Set.of(Table.KEPT, Table.PARTIES, Table.MIRROR);

    /// Call it before the store is opened. If its list of files is cut short, RocksDB deletes the tables that it has
    /// forgotten, and reports nothing. With the list of another copy it may do the same to a log. A log that is
    /// held is read twice, so that is done only if the folder has more than one log or list.
    HeldTables holdFiles() throws IOException {
        boolean mayBeMixed = filesIn(store, "{MANIFEST-*,*.log}").size() > 2;
        var tables = new HashMap<Path, Path>();
        for (Path file : filesIn(store, mayBeMixed ? "*.{sst,log}" : "*.sst")) {
            Path held = placeAside("", file);
            if (file.toString().endsWith(".sst")) tables.put(file, held);
            try {
                Files.createLink(held, file);
            } catch (IOException _) {
                // It is held already, or its disk takes no link, which is no reason to leave the store closed.
            }
        }
        return new HeldTables(tables, filesIn(store, "MANIFEST-*"), filesIn(store, "[0-9]*.log"));
    }

    /// Call it once the store has been opened, and before it is used.
    void releaseFilesInUse() throws IOException {
        for (Path held : filesIn(aside(), "[0-9]*.sst")) {
            Path used = store.resolve(held.getFileName().toString().split("-", 2)[1]);
            if (Files.exists(used) && Files.isSameFile(held, used)) Files.delete(held);
        }
    }

    /// Call it before the store's files are deleted.
    void setAside() throws IOException {
        for (Path file : filesIn(store, "*.{sst,log}")) DurableFiles.move(file, placeAside("", file));
    }

    /// The same for an index of credits of release 5.0.0, which may be on another file system.
    void takeOver(Path formerIndex) throws IOException {
        for (Path folder : List.of(formerIndex, formerIndex.resolve(FOLDER))) {
            for (Path file : filesIn(folder, "*.{sst,log}")) {
                Path place = placeAside(FORMER, file);
                if (!file.toFile().renameTo(place.toFile())) DurableFiles.replace(place, out -> Files.copy(file, out));
                DurableFiles.sync(aside());
            }
        }
    }

    /// The next store uses the same names for its files.
    private Path placeAside(String prefix, Path file) throws IOException {
        DurableFiles.createFolder(aside());
        return aside().resolve(
                        prefix + Files.getAttribute(file, "unix:ino", NOFOLLOW_LINKS) + "-" + file.getFileName());
    }

    List<Path> waiting() throws IOException {
        return filesIn(aside(), "*.{sst,log}");
    }

    /// Copies what these files have, and returns those that are left. Such a file is large, or could not be read, and
    /// nothing shows whether that will pass.
    ///
    /// @param takesParties false to leave those and the mirror's rows, which may take hours, for a later call
    List<Path> bringInto(Tables next, List<Path> files, boolean takesParties) throws IOException, RocksDBException {
        var left = new ArrayList<Path>();
        for (Path file : files) {
            var copy = new Copy(next, LOGGED, file.getFileName().toString().startsWith(FORMER), takesParties);
            boolean isDone = copy.of(file);
            if (copy.finish() && !next.sync().join()) throw new IOException("cannot save the rows of " + file);
            if (isDone) Files.deleteIfExists(file);
            else left.add(file);
        }
        return left;
    }

    /// Copies only the parties and the mirror of another store's files, which stay. Says whether all of them could be
    /// read.
    static boolean bringPartiesInto(Tables next, Path other) throws IOException, RocksDBException {
        var copy = new Copy(next, Set.of(Table.PARTIES, Table.MIRROR), false, true);
        boolean isRead = true;
        for (Path file : filesIn(other, "*.{sst,log}")) isRead &= copy.of(file);
        if (copy.finish() && !next.sync().join()) throw new IOException("cannot save the parties of " + other);
        return isRead;
    }

    void deleteIfEmpty() throws IOException {
        if (waiting().isEmpty()) DurableFiles.deleteTree(aside());
    }

    private Path aside() {
        return store.resolve(FOLDER);
    }

    /// None if the folder is missing.
    static List<Path> filesIn(Path folder, String glob) throws IOException {
        var found = new ArrayList<Path>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
            files.forEach(found::add);
        } catch (NoSuchFileException _) {
            return List.of();
        }
        return found;
    }

    /// The copying of one file. Each `of` says whether another try could give no more.
    private static final class Copy {
        private final Tables next;
        private final Set<Table> wanted;
        private final boolean isFormer;
        private boolean takesParties;
        private TableChanges rows = new TableChanges();
        private boolean hasWritten;

        Copy(Tables next, Set<Table> wanted, boolean isFormer, boolean takesParties) {
            this.next = next;
            this.wanted = wanted;
            this.isFormer = isFormer;
            this.takesParties = takesParties;
        }

        boolean of(Path file) throws IOException, RocksDBException {
            return file.toString().endsWith(".log") ? ofLog(file) : ofTable(file);
        }

        /// Only a database can read a log, and an empty one turns it into tables.
        private boolean ofLog(Path log) throws IOException, RocksDBException {
            takesParties = true;
            Path scratch = log.resolveSibling("replay");
            DurableFiles.deleteTree(scratch);
            new OpenTables(scratch).close();
            boolean isRead = RocksLogs.copySoundParts(log, scratch.resolve(LATE_LOG));
            new OpenTables(scratch).close();
            for (Path table : filesIn(scratch, "*.sst")) isRead &= ofTable(table);
            DurableFiles.deleteTree(scratch);
            return isRead;
        }

        private boolean ofTable(Path file) throws RocksDBException {
            try (var options = new Options();
                    var reader = new SstFileReader(options)) {
                reader.open(file.toString());
                Table table = tableOf(reader);
                if (table == null) return true;
                if (!table.equals(Table.KEPT) && !takesParties) return false;
                read(reader, (key, value) -> add(table, key, value));
            } catch (RocksDBException e) {
                if (!DiskFaults.isDamage(e)) throw e;
                if (DiskFaults.isFailedRead(e)) return false;
                LOG.log(Level.ERROR, "messages or parties of offers may be lost with " + file + ": " + e.getMessage());
            }
            return true;
        }

        private @Nullable Table tableOf(SstFileReader reader) throws RocksDBException {
            if (isFormer) return Table.PARTIES;
            var table = new Table(new String(reader.getTableProperties().getColumnFamilyName(), US_ASCII));
            return wanted.contains(table) ? table : null;
        }

        /// Reading stops at a damaged block, so what lies behind it is read from the other end.
        private static void read(SstFileReader reader, BiConsumer<byte[], byte[]> each) throws RocksDBException {
            try (var once = new ReadOptions().setFillCache(false)) {
                try (SstFileReaderIterator rows = reader.newIterator(once)) {
                    for (rows.seekToFirst(); rows.isValid(); rows.next()) each.accept(rows.key(), rows.value());
                    rows.status();
                } catch (RocksDBException e) {
                    try (SstFileReaderIterator rows = reader.newIterator(once)) {
                        for (rows.seekToLast(); rows.isValid(); rows.prev()) each.accept(rows.key(), rows.value());
                        if (!DiskFaults.isFailedRead(e)) rows.status();
                    }
                    throw e;
                }
            }
        }

        private void add(Table table, byte[] key, byte[] value) {
            if ((isFormer && key.length != FORMER_KEY_BYTES) || RocksOwner.isKey(key)) return;
            // After a restore it has nearly all of them.
            if (!isFormer && next.get(table, key) != null) return;
            if (rows.put(table, key, value).rows().size() >= ROWS_AT_ONCE) finish();
        }

        /// Says whether it has written anything.
        boolean finish() {
            hasWritten |= !rows.rows().isEmpty();
            next.write(rows);
            rows = new TableChanges();
            return hasWritten;
        }
    }
}
