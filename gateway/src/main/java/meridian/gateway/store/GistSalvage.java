package meridian.gateway.store;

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

    /// Call it whenever the index has been opened. It says whether all is done. If not, a file could not be read, and
    /// stays for the next call, since nothing shows whether that will pass.
    boolean bringInto(RocksDB next) throws IOException, RocksDBException {
        if (Files.notExists(aside())) return true;
        var unread = new ArrayList<Path>();
        List<Path> files = filesIn(aside(), "*.{sst,log}");
        for (Path file : files) {
            if (!isStillInUse(file) && !copyFrom(file, next)) unread.add(file);
        }
        try (var waiting = new FlushOptions()) {
            next.flush(waiting);
        }
        if (unread.isEmpty()) {
            DurableFiles.deleteTree(aside());
            return true;
        }
        LOG.log(Level.ERROR, "the parties of some offers are missing until these can be read: " + unread);
        for (Path file : files) {
            if (!unread.contains(file)) Files.delete(file);
        }
        return false;
    }

    /// Whether another try could give no more.
    private boolean copyFrom(Path file, RocksDB next) throws IOException, RocksDBException {
        if (file.toString().endsWith(".log")) return copyFromLog(file, next);
        try {
            copyFromTable(file, next);
        } catch (RocksDBException e) {
            if (!DiskFaults.isDamage(e)) throw e;
            if (DiskFaults.isFailedRead(e)) return false;
            LOG.log(Level.ERROR, "the parties of some offers may be lost with " + file + ": " + e.getMessage());
        }
        return true;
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
    private boolean copyFromLog(Path log, RocksDB next) throws IOException, RocksDBException {
        Path scratch = aside().resolve("replay");
        DurableFiles.deleteTree(scratch);
        RocksDB.open(options, scratch.toString()).close();
        boolean isRead = RocksLogs.copySoundParts(log, scratch.resolve(LATE_LOG));
        RocksDB.open(options, scratch.toString()).close();
        for (Path table : filesIn(scratch, "*.sst")) copyFromTable(table, next);
        return isRead;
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
                    if (!DiskFaults.isFailedRead(e)) rows.status();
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
