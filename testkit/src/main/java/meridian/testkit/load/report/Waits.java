package meridian.testkit.load.report;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/// The waits of a group of requests, each from when it was due to when its answer was verified.
public final class Waits {
    private final Histogram micros;
    private long maxNanos;
    private long unfinished;
    private long refused;

    Waits(int significantDigits) {
        this(new Histogram(significantDigits));
    }

    private Waits(Histogram micros) {
        this.micros = micros;
    }

    /// Slower to add to, and small enough to have one for each bank in each step.
    static Waits packed() {
        return new Waits(new PackedHistogram(2));
    }

    void addFinished(long waitNanos) {
        micros.recordValue(Math.max(0, waitNanos) / 1000);
        maxNanos = Math.max(maxNanos, waitNanos);
    }

    /// It counts with the time that it had waited when the run gave up, so that it cannot improve a percentile.
    void addUnfinished(long waitNanos) {
        addFinished(waitNanos);
        unfinished++;
    }

    void addRefused() {
        refused++;
    }

    void addAll(Waits other) {
        micros.add(other.micros);
        maxNanos = Math.max(maxNanos, other.maxNanos);
        unfinished += other.unfinished;
        refused += other.refused;
    }

    public long offered() {
        return micros.getTotalCount() + refused;
    }

    public long finished() {
        return micros.getTotalCount() - unfinished;
    }

    public long unfinished() {
        return unfinished;
    }

    public long refused() {
        return refused;
    }

    public double percentileMs(double percentile) {
        return Math.min(roundedMs(micros.getValueAtPercentile(percentile) * 1000), maxMs());
    }

    public double meanMs() {
        return roundedMs(Math.round(micros.getMean() * 1000));
    }

    public double maxMs() {
        return roundedMs(maxNanos);
    }

    private static double roundedMs(long nanos) {
        return Math.round(nanos / 1e4) / 100.0;
    }
}
