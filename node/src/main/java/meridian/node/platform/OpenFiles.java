package meridian.node.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import meridian.replica.port.Disk;

/// The files that are open under one data folder, and running totals of the work done on them.
public final class OpenFiles {
    interface Operation<T> {
        T run() throws IOException;
    }

    private final Map<Thread, Long> callingSinceNanos = new ConcurrentHashMap<>();
    private final Set<Disk.File> open = ConcurrentHashMap.newKeySet();
    private final LongAdder writtenBytes = new LongAdder();
    private final LongAdder syncs = new LongAdder();
    private final LongAdder syncNanos = new LongAdder();

    public long writtenBytes() {
        return writtenBytes.sum();
    }

    public long syncs() {
        return syncs.sum();
    }

    public long syncNanos() {
        return syncNanos.sum();
    }

    /// The age of the oldest call to the disk that has not returned, or zero.
    public long waitNanos() {
        long nowNanos = System.nanoTime();
        return callingSinceNanos.values().stream()
                .mapToLong(sinceNanos -> nowNanos - sinceNanos)
                .reduce(0, Math::max);
    }

    public void closeAll() {
        open.forEach(Disk.File::close);
    }

    /// Every call to the disk goes through here, so that one which hangs can be seen.
    <T> T attempt(String verb, Path target, Operation<T> operation) {
        callingSinceNanos.put(Thread.currentThread(), System.nanoTime());
        try {
            return operation.run();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot " + verb + " " + target + ": " + e.getMessage(), e);
        } finally {
            callingSinceNanos.remove(Thread.currentThread());
        }
    }

    void opened(Disk.File file) {
        open.add(file);
    }

    void closed(Disk.File file) {
        open.remove(file);
    }

    void wrote(int bytes) {
        writtenBytes.add(bytes);
    }

    void synced(long nanos) {
        syncs.increment();
        syncNanos.add(nanos);
    }
}
