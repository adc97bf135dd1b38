package meridian.testkit.simulation.machine;

/// What a machine has done, over all the lives of its program.
public final class Tally {
    public enum Deed {
        CHECKS,
        SYNCS,
        FRAMES_SENT,
        BYTES_SENT,
        FRAMES_READ,
        /// Zero until its cores are limited.
        WORK_NANOS
    }

    private final long[] counts = new long[Deed.values().length];

    public void add(Deed deed, long count) {
        counts[deed.ordinal()] += count;
    }

    public long of(Deed deed) {
        return counts[deed.ordinal()];
    }

    public Tally copy() {
        var copy = new Tally();
        System.arraycopy(counts, 0, copy.counts, 0, counts.length);
        return copy;
    }
}
