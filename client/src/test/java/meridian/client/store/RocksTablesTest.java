package meridian.client.store;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

class RocksTablesTest {
    private static final int KEYS = 100_000;

    @Test
    void keysTakeNoMemoryOutsideTheCacheEvenInTablesOfTheEarlierLayout(@TempDir Path dir) throws RocksDBException {
        RocksDB.loadLibrary();
        try (var cache = new LRUCache(1 << 20);
                var filter = new BloomFilter(10)) {
            long byDefault = memoryAfterAddingKeys(dir, new BlockBasedTableConfig().setFilterPolicy(filter));
            long within = memoryAfterAddingKeys(dir, RocksTables.within(cache, filter));
            assertTrue(byDefault > KEYS, "by default " + byDefault);
            assertTrue(within < KEYS / 10, "within the cache " + within);
        }
    }

    private static long memoryAfterAddingKeys(Path dir, BlockBasedTableConfig tables) throws RocksDBException {
        try (var options = new Options().setCreateIfMissing(true).setTableFormatConfig(tables);
                var unlogged = new WriteOptions().setDisableWAL(true);
                var waiting = new FlushOptions();
                var db = RocksDB.open(options, dir.toString())) {
            for (int key = 0; key < KEYS; key++)
                db.put(unlogged, ByteBuffer.allocate(Integer.BYTES).putInt(key).array(), new byte[1]);
            db.flush(waiting);
            return db.getLongProperty("rocksdb.estimate-table-readers-mem");
        }
    }
}
