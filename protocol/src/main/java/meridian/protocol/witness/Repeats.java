package meridian.protocol.witness;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/// Most of the values that were added in the last second, and never any other. Thread-safe, and it takes no lock.
final class Repeats<T> {
    /// A block's statements reach all gateways within milliseconds of each other.
    private static final int SLOTS = 4096;

    private static final long MEMORY_NANOS = 1_000_000_000;

    private record Entry<T>(T value, long addedNanos) {}

    private final AtomicReferenceArray<@Nullable Entry<T>> entries = new AtomicReferenceArray<>(SLOTS);

    boolean has(int hash, T value, long nowNanos) {
        Entry<T> entry = entries.get(Math.floorMod(hash, SLOTS));
        return entry != null && nowNanos - entry.addedNanos < MEMORY_NANOS && entry.value.equals(value);
    }

    void add(int hash, T value, long nowNanos) {
        entries.set(Math.floorMod(hash, SLOTS), new Entry<>(value, nowNanos));
    }
}
