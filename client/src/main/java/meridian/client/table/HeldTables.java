package meridian.client.table;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.client.store.DiskFaults;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/// The table files that are [held][Salvage#holdFiles] while a store is opened. It tells one that a kill has left
/// unfinished, whose rows are still in a log or in other tables, from one that the store had and that was cut short.
/// RocksDB numbers all its files in one count. See `journal/bugs/unfinished-table-cries-loss.md`.
///
/// @param links where each is held
/// @param lists the lists of files that the store had before it was opened
/// @param logs its logs, likewise
record HeldTables(Map<Path, Path> links, List<Path> lists, List<Path> logs) {
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}");

    /// Call it once the store has opened with no complaint, and so has deleted the tables that its list does not have.
    void releaseUnfinished() {
        if (lists.size() != 1 || mayHaveForgottenAFlush()) return;
        long list = numberOf(lists.getFirst());
        links.forEach((table, link) -> {
            if (numberOf(table) > list && Files.notExists(table) && isNoTable(link)) {
                // If it stays, it is only reported.
                var _ = link.toFile().delete();
            }
        });
    }

    /// A flush begins a log, writes tables, lists them and deletes the log before. An opening ends with a new list. So
    /// unless the list has lost its end, it or one of its tables is newer than the oldest log.
    private boolean mayHaveForgottenAFlush() {
        long newestListed = links.keySet().stream()
                .filter(Files::exists)
                .mapToLong(HeldTables::numberOf)
                .reduce(numberOf(lists.getFirst()), Math::max);
        return logs.stream().allMatch(log -> numberOf(log) > newestListed);
    }

    private static boolean isNoTable(Path file) {
        try (var options = new Options();
                var reader = new SstFileReader(options)) {
            reader.open(file.toString());
            return false;
        } catch (RocksDBException e) {
            return DiskFaults.isDamage(e) && !DiskFaults.isFailedRead(e);
        }
    }

    private static long numberOf(Path file) {
        Matcher number = NUMBER.matcher(file.getFileName().toString());
        return number.find() ? Long.parseLong(number.group()) : -1;
    }
}
