package meridian.gateway.payee;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import meridian.protocol.port.Loop;

/// The open offers of one shard that may wait. Their deadlines can be weeks away, and their payers repeat them for as
/// long as they pursue them. So one that is no longer repeated is asked about, and at last forgotten.
final class WaitingOffers<T> {
    /// The longest wait in a queue, and some skew.
    static final long LONGEST_OFFER_MS = Duration.ofDays(32).toMillis();

    private static final long STALE_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long FORGOTTEN_NANOS = Duration.ofMinutes(10).toNanos();
    private static final int AT_ONCE = 64;

    private record Times(long heardNanos, long reviewedNanos) {}

    private final Loop loop;
    private final SequencedMap<T, Times> byReview = new LinkedHashMap<>();

    WaitingOffers(Loop loop) {
        this.loop = loop;
    }

    void heard(T offer) {
        byReview.putLast(offer, new Times(loop.nanoTime(), loop.nanoTime()));
    }

    void remove(T offer) {
        byReview.remove(offer);
    }

    void review(Consumer<T> ask, Consumer<T> forget) {
        long now = loop.nanoTime();
        for (int i = 0; i < AT_ONCE && !byReview.isEmpty(); i++) {
            Map.Entry<T, Times> first = byReview.firstEntry();
            if (now - first.getValue().reviewedNanos < STALE_NANOS) return;
            byReview.putLast(first.getKey(), new Times(first.getValue().heardNanos, now));
            (now - first.getValue().heardNanos < FORGOTTEN_NANOS ? ask : forget).accept(first.getKey());
        }
    }
}
