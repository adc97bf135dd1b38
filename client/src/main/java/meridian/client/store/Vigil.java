package meridian.client.store;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/// For how long this process has seen the same thing of each backup. It counts running time, so a deletion that waits
/// for it is not hastened by a wrong clock, here or at the backup's maker. Any thread may call it.
final class Vigil {
    private final LongSupplier nanos;
    private final Map<String, Long> sinceNanos = new ConcurrentHashMap<>();

    Vigil(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /// Since the first call with this name.
    Duration of(String name) {
        long now = nanos.getAsLong();
        return Duration.ofNanos(now - sinceNanos.computeIfAbsent(name, _ -> now));
    }

    void end(String name) {
        sinceNanos.remove(name);
    }

    void keepOnly(Collection<String> names) {
        sinceNanos.keySet().retainAll(Set.copyOf(names));
    }
}
