package meridian.testkit.load.report;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.HdrHistogram.Histogram;

/// The waits of a group of requests, each from when it was due to when its answer was verified.
public final class Waits implements Writable {
    private final Histogram micros;
    private long maxNanos;
    private long unfinished;
    private long refused;

    public Waits(int significantDigits) {
        micros = new Histogram(significantDigits);
    }

    public void addFinished(long waitNanos) {
        micros.recordValue(Math.max(0, waitNanos) / 1000);
        maxNanos = Math.max(maxNanos, waitNanos);
    }

    /// It counts with the time that it had waited when the run gave up, so that it cannot improve a percentile.
    public void addUnfinished(long waitNanos) {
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

    void addAll(Reader other) {
        for (long count; (count = other.u64()) > 0; ) micros.recordValueWithCount(other.u64(), count);
        maxNanos = Math.max(maxNanos, other.u64());
        unfinished += other.u64();
        refused += other.u64();
    }

    @Override
    public void write(Writer out) {
        for (var each : micros.recordedValues())
            out.u64(each.getCountAtValueIteratedTo()).u64(each.getValueIteratedTo());
        out.u64(0).u64(maxNanos).u64(unfinished).u64(refused);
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

    static double roundedMs(long nanos) {
        return Math.round(nanos / 1e4) / 100.0;
    }
}
