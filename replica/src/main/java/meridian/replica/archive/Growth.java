package meridian.replica.archive;

import java.time.Duration;
import java.util.ArrayDeque;

/// The mean rate at which a count has risen over the last day, so that neither a night nor a burst decides it.
final class Growth {
    private static final Duration SAMPLE = Duration.ofHours(1);
    private static final int SAMPLES = 25;

    private record Sample(long count, long nanos) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    double perSecond(long count, long nanos) {
        if (samples.isEmpty() || nanos - samples.getLast().nanos >= SAMPLE.toNanos()) {
            samples.addLast(new Sample(count, nanos));
        }
        if (samples.size() > SAMPLES) samples.removeFirst();
        Sample oldest = samples.getFirst();
        return nanos == oldest.nanos ? 0 : (count - oldest.count) * 1e9 / (nanos - oldest.nanos);
    }
}
