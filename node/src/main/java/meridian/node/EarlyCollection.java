package meridian.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/// Keeps a watcher's memory close to what it holds. The serial collector lets old garbage fill the largest heap that is
/// allowed before it collects any, so room that is meant for a bad day would be taken every day.
final class EarlyCollection {
    private static final long GARBAGE_BYTES = 48 << 20;
    private static final Duration POLL = Duration.ofMillis(500);
    /// So these collections take at most a twentieth of the time.
    private static final int REST_FACTOR = 20;

    private EarlyCollection() {}

    /// Does nothing under any other collector.
    static void start() {
        Thread.ofPlatform()
                .name("early-collection")
                .daemon()
                .start(() -> ManagementFactory.getMemoryPoolMXBeans().stream()
                        .filter(pool -> pool.getName().equals("Tenured Gen"))
                        .findFirst()
                        .ifPresent(EarlyCollection::watch));
    }

    private static void watch(MemoryPoolMXBean old) {
        while (true) {
            LockSupport.parkNanos(POLL.toNanos());
            if (old.getUsage().getUsed() < old.getCollectionUsage().getUsed() + GARBAGE_BYTES) continue;
            long startNanos = System.nanoTime();
            System.gc();
            LockSupport.parkNanos(REST_FACTOR * (System.nanoTime() - startNanos));
        }
    }
}
