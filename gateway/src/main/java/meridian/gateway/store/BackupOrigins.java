package meridian.gateway.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import meridian.client.store.SealedBackups;
import meridian.client.table.Table;
import meridian.client.table.TableChanges;
import meridian.client.table.Tables;
import meridian.protocol.wire.Writer;

/// The backups of which a store has all parties. Each backup has a random number, its *origin*, which the store notes
/// before it is copied. So a store that is older than a backup, or was begun anew, lacks that number.
record BackupOrigins(Tables tables) {
    private static final byte[] PREFIX = "origin-".getBytes(US_ASCII);
    /// A backup that is under way may not be listed yet. One whose origin is forgotten is only fetched again.
    private static final long UNLISTED_KEPT_MS = 2 * SealedBackups.UNUSED_AFTER.toMillis();

    boolean has(long origin) {
        return tables.get(Table.POSITIONS, keyOf(origin)) != null;
    }

    Set<Long> all() {
        return timesByOrigin().keySet();
    }

    void add(long origin) {
        byte[] now = new Writer().i64(System.currentTimeMillis()).toBytes();
        tables.write(new TableChanges().put(Table.POSITIONS, keyOf(origin), now));
    }

    /// Returns that of the next backup, and forgets those of backups that are gone.
    long addNew(Set<Long> listed) {
        Map<Long, Long> unlisted = timesByOrigin();
        listed.forEach(unlisted::remove);
        var gone = new TableChanges();
        unlisted.forEach((origin, notedMs) -> {
            if (System.currentTimeMillis() - notedMs > UNLISTED_KEPT_MS) gone.delete(Table.POSITIONS, keyOf(origin));
        });
        tables.write(gone);
        long origin = new SecureRandom().nextLong();
        add(origin);
        return origin;
    }

    private Map<Long, Long> timesByOrigin() {
        var times = new HashMap<Long, Long>();
        tables.scanUnder(Table.POSITIONS, PREFIX, (key, time) -> {
            times.put(
                    ByteBuffer.wrap(key).getLong(PREFIX.length),
                    ByteBuffer.wrap(time).getLong());
            return true;
        });
        return times;
    }

    private static byte[] keyOf(long origin) {
        return new Writer().raw(PREFIX).i64(origin).toBytes();
    }
}
