package meridian.testkit.load.report;

/// The measured part of a run, which follows the warm-up. A request belongs to it by when it was due.
///
/// @param stepNanos the length of one point of the timeline
public record Period(long startNanos, long lengthNanos, long stepNanos) {
    public boolean contains(long nanos) {
        return nanos >= startNanos && nanos < endNanos();
    }

    public long endNanos() {
        return startNanos + lengthNanos;
    }

    public double seconds() {
        return lengthNanos / 1e9;
    }

    public int steps() {
        return Math.toIntExact(Math.ceilDiv(lengthNanos, stepNanos));
    }

    public int stepOf(long nanos) {
        return (int) ((nanos - startNanos) / stepNanos);
    }
}
