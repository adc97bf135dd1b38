package meridian.client.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteOptions;

/// Ties a RocksDB to the name of its folder, which says whose it is, so that a copy of another bank's files is damage.
public final class RocksOwner {
    /// No other key of any index has this length.
    private static final byte[] KEY = "owner".getBytes(UTF_8);

    private RocksOwner() {}

    public static boolean isKey(byte[] key) {
        return Arrays.equals(key, KEY);
    }

    /// Call it before any other use. One that names no owner yet is taken for this folder's.
    public static void require(RocksDB database, Path folder) throws RocksDBException {
        byte[] name = folder.getFileName().toString().getBytes(UTF_8);
        byte[] stored = database.get(KEY);
        if (stored == null) {
            try (var unlogged = new WriteOptions().setDisableWAL(true)) {
                database.put(unlogged, KEY, name);
            }
        } else if (!Arrays.equals(stored, name)) {
            throw RocksLogs.failure(Status.Code.Corruption, folder + " has the files of " + new String(stored, UTF_8));
        }
    }
}
