package meridian.client.table;

import java.lang.System.Logger.Level;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LevelMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/// Merges the small files of a table whose keys only grow. Such files do not overlap, so RocksDB moves them down its
/// levels as they are, and each flush would leave one more open for as long as its rows are kept.
final class SmallFiles {
    private static final System.Logger LOG = System.getLogger(SmallFiles.class.getName());
    private static final long SMALL_BYTES = 8 << 20;
    private static final int AT_ONCE = 8;

    private SmallFiles() {}

    /// Makes one merge, if any is due, on its caller's thread.
    static void mergeSome(RocksDB db, ColumnFamilyHandle family) {
        for (LevelMetaData level : db.getColumnFamilyMetaData(family).levels()) {
            List<SstFileMetaData> files = level.files();
            for (int from = 0; level.level() > 0 && from + AT_ONCE <= files.size(); from++) {
                List<SstFileMetaData> neighbours = files.subList(from, from + AT_ONCE);
                if (!areDue(neighbours)) continue;
                merge(db, family, neighbours, level.level());
                return;
            }
        }
    }

    /// The file of each row at least doubles, so that none is rewritten often.
    private static boolean areDue(List<SstFileMetaData> files) {
        var sizes = files.stream().mapToLong(SstFileMetaData::size).summaryStatistics();
        return sizes.getMax() < SMALL_BYTES && 2 * sizes.getMax() <= sizes.getSum();
    }

    private static void merge(RocksDB db, ColumnFamilyHandle family, List<SstFileMetaData> files, int level) {
        List<String> names = files.stream().map(SstFileMetaData::fileName).toList();
        // That is RocksDB's name for the table's own compression.
        try (var options = new CompactionOptions().setCompression(CompressionType.DISABLE_COMPRESSION_OPTION)) {
            var _ = db.compactFiles(options, family, names, level, 0, null);
        } catch (RocksDBException e) {
            // RocksDB may have taken one of them meanwhile. After a fault of the disk it refuses the next write itself.
            LOG.log(Level.DEBUG, "small files were not merged: " + e.getMessage());
        }
    }
}
