package meridian.gateway.exchange;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.client.store.DiskFaults;
import meridian.client.store.RocksLogs;
import meridian.transport.process.DurableFiles;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/// Carries the gists of a damaged index of credits over to the next, since the feed cannot give them again. A gist
/// follows from its key and never changes, so any that passes its checksum is right. A crash or a passing error may
/// come between any two steps.
///
/// @param index the folder of the index
record GistSalvage(Path index, Options options) {
    private static final System.Logger LOG = System.getLogger(GistSalvage.class.getName());

    /// Above the number of any file of a new database.
    private static final String LATE_LOG = "999999.log";

    /// Call it before the index is opened. If its list of files is cut short, RocksDB deletes the tables that it has
    /// forgotten, and reports nothing.
    void holdTables() {
        try {
            for (Path table : filesIn(index, "*.sst")) {
                Path held = placeAside(table);
                if (Files.notExists(held)) Files.createLink(held, table);
            }
        } catch (IOException _) {
            // It is new, or its disk takes no link. Neither is a reason to leave it closed.
        }
    }

    /// Call it before a damaged index is deleted.
    void setAside() throws IOException {
        for (Path file : filesIn(index, "*.{sst,log}")) DurableFiles.move(file, placeAside(file));
    }

    /// The next index uses the same names for its files.
    private Path placeAside(Path file) throws IOException {
        DurableFiles.createFolder(aside());
        return aside().resolve(Files.getAttribute(file, "unix:ino") + "-" + file.getFileName());
    }

    /// Call it whenever the index has been opened.
    void bringInto(RocksDB next) throws IOException, RocksDBException {
        if (Files.notExists(aside())) return;
        for (Path file : filesIn(aside(), "*.{sst,log}")) {
            if (isStillInUse(file)) continue;
            try {
                if (file.toString().endsWith(".log")) copyFromLog(file, next);
                else copyFromTable(file, next);
            } catch (RocksDBException e) {
                if (!DiskFaults.isDamage(e)) throw e;
                LOG.log(Level.ERROR, "the parties of some offers may be lost with " + file + ": " + e.getMessage());
            }
        }
        try (var waiting = new FlushOptions()) {
            next.flush(waiting);
        }
        DurableFiles.deleteTree(aside());
    }

    private boolean isStillInUse(Path held) throws IOException {
        try {
            return Files.isSameFile(
                    held, index.resolve(held.getFileName().toString().split("-", 2)[1]));
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /// Only a database can read a log, and an empty one turns it into a table.
    private void copyFromLog(Path log, RocksDB next) throws IOException, RocksDBException {
        Path scratch = aside().resolve("replay");
        DurableFiles.deleteTree(scratch);
        RocksDB.open(options, scratch.toString()).close();
        Files.write(scratch.resolve(LATE_LOG), DiskFaults.read(log));
        RocksDB.open(options, RocksLogs.checked(scratch)).close();
        for (Path table : filesIn(scratch, "*.sst")) copyFromTable(table, next);
    }

    /// Reading stops at a damaged block, so what lies behind it is read from the other end.
    private void copyFromTable(Path table, RocksDB next) throws RocksDBException {
        try (var reader = new SstFileReader(options);
                var checked = new ReadOptions().setFillCache(false)) {
            reader.open(table.toString());
            try (SstFileReaderIterator rows = reader.newIterator(checked)) {
                for (rows.seekToFirst(); rows.isValid(); rows.next()) copy(rows, next);
                rows.status();
            } catch (RocksDBException e) {
                try (SstFileReaderIterator rows = reader.newIterator(checked)) {
                    for (rows.seekToLast(); rows.isValid(); rows.prev()) copy(rows, next);
                }
                throw e;
            }
        }
    }

    private static void copy(SstFileReaderIterator row, RocksDB next) throws RocksDBException {
        byte[] key = row.key();
        if (key.length == RocksFates.GIST_KEY_BYTES) next.put(key, row.value());
    }

    private Path aside() {
        return index.resolve("salvage");
    }

    private static List<Path> filesIn(Path folder, String glob) throws IOException {
        var found = new ArrayList<Path>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
            files.forEach(found::add);
        }
        return found;
    }
}
