package meridian.replica.membership;

import java.time.Duration;
import java.util.ArrayDeque;

/// The delays that were measured within a window of time.
final class RecentDelays {
    private record Sample(long delayNanos, long atNanos) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final long windowNanos;

    RecentDelays(Duration window) {
        windowNanos = window.toNanos();
    }

    void add(long delayNanos, long nowNanos) {
        expire(nowNanos);
        samples.add(new Sample(Math.max(0, delayNanos), nowNanos));
    }

    void expire(long nowNanos) {
        while (!samples.isEmpty() && nowNanos - samples.getFirst().atNanos() > windowNanos) samples.removeFirst();
    }

    boolean isEmpty() {
        return samples.isEmpty();
    }

    /// Zero if there are none.
    long percentileNanos(int percent) {
        if (samples.isEmpty()) return 0;
        long[] sorted = samples.stream().mapToLong(Sample::delayNanos).sorted().toArray();
        return sorted[sorted.length * percent / 100];
    }
}
