package meridian.client.store;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/// Asks RocksDB for ids on many threads, before the one thread that finds comes to them. Each takes it ten
/// microseconds at best, and a read from disk for every sorted run once the index has outgrown memory.
final class Lookahead implements AutoCloseable {
    /// Not every id that is wanted is looked for, so the older half is dropped when the newer has this many.
    private static final int MOST_OF_A_HALF = 1 << 13;

    /// @param record null if the id was absent, which holds only until RocksDB is next written to
    private record Found(byte @Nullable [] record, long writesBefore) {}

    private final class Lookup implements Runnable {
        private final UUID id;
        private volatile boolean isWanted = true;
        private volatile @Nullable Found found;

        Lookup(UUID id) {
            this.id = id;
        }

        @Override
        public void run() {
            if (!isWanted) return;
            inUse.readLock().lock();
            try {
                if (!closed) found = fetch(id);
            } catch (RocksDBException _) {
                // The thread that finds meets the same failure, and reports it.
            } finally {
                inUse.readLock().unlock();
            }
        }

        /// Null if it has not ended. Asking again costs less than waiting for a thread that has lost its core, and
        /// finds in memory what that thread has read.
        @Nullable
        Found take() {
            isWanted = false;
            return found;
        }
    }

    private final StoredIds stored;
    private final Executor threads;

    /// Closing RocksDB under a reader would crash the process.
    private final ReadWriteLock inUse = new ReentrantReadWriteLock();

    private boolean closed;
    private volatile Map<UUID, Lookup> newer = new ConcurrentHashMap<>();
    private volatile Map<UUID, Lookup> older = new ConcurrentHashMap<>();

    Lookahead(StoredIds stored, Executor threads) {
        this.stored = stored;
        this.threads = threads;
    }

    /// Any thread may call it.
    void want(long high, long low) {
        if (newer.size() >= MOST_OF_A_HALF) dropOlderHalf();
        var lookup = new Lookup(new UUID(high, low));
        if (!older.containsKey(lookup.id) && newer.putIfAbsent(lookup.id, lookup) == null) threads.execute(lookup);
    }

    /// Like [StoredIds#load], and as current.
    boolean load(IdRecords into, long high, long low) throws RocksDBException {
        Found found = newer.isEmpty() && older.isEmpty() ? null : take(new UUID(high, low));
        if (found != null && found.record != null) {
            into.emptyRecord().put(found.record).flip();
            return true;
        }
        boolean isStillAbsent = found != null && found.writesBefore == stored.writes();
        return !isStillAbsent && stored.load(into, high, low);
    }

    @Override
    public void close() {
        inUse.writeLock().lock();
        try {
            closed = true;
        } finally {
            inUse.writeLock().unlock();
        }
    }

    private @Nullable Found take(UUID id) {
        Lookup lookup = newer.remove(id);
        if (lookup == null) lookup = older.remove(id);
        return lookup == null ? null : lookup.take();
    }

    private synchronized void dropOlderHalf() {
        if (newer.size() < MOST_OF_A_HALF) return;
        older = newer;
        newer = new ConcurrentHashMap<>();
    }

    private Found fetch(UUID id) throws RocksDBException {
        long writesBefore = stored.writes();
        var key = ByteBuffer.allocate(IdRecords.KEY_BYTES);
        key.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
        return new Found(stored.get(key.array()), writesBefore);
    }
}
