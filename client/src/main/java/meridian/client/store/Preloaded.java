package meridian.client.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.RocksDBException;

/// Records that were fetched on several cores just before they are looked for. Each takes RocksDB about ten
/// microseconds, so a large file that is sent again would otherwise be slower than it was the first time. A record
/// never changes, so one that is left here stays true.
final class Preloaded {
    private static final int LEAST_WORTH_SHARING = 32;

    private final StoredIds stored;
    private final List<UUID> likely = new ArrayList<>();
    private final Map<UUID, byte[]> records = new ConcurrentHashMap<>();

    Preloaded(StoredIds stored) {
        this.stored = stored;
    }

    void want(long high, long low) {
        likely.add(new UUID(high, low));
    }

    /// Fetches those that were wanted since the last time, if they are many, in place of the last ones.
    void fetch() {
        if (likely.size() >= LEAST_WORTH_SHARING) {
            records.clear();
            likely.parallelStream().forEach(this::fetch);
        }
        likely.clear();
    }

    private void fetch(UUID id) {
        var key = ByteBuffer.allocate(IdRecords.KEY_BYTES);
        key.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
        try {
            byte[] record = stored.get(key.array());
            if (record != null) records.put(id, record);
        } catch (RocksDBException _) {
            // Looking for the id meets the same failure, and reports it.
        }
    }

    /// Says whether the id's record is here, and if so leaves it in `into`.
    boolean load(IdRecords into, long high, long low) {
        byte[] record = records.isEmpty() ? null : records.remove(new UUID(high, low));
        if (record != null) into.emptyRecord().put(record).flip();
        return record != null;
    }
}
