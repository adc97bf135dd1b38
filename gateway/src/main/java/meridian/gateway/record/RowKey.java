package meridian.gateway.record;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Where a row is stored. It follows from the row alone, so every gateway has the rows in one order, which is that of
/// their times. Those that are paid are in the order of the feed.
///
/// @param major a paid row's height, and otherwise half of its name
/// @param minor a paid row's index and side, and otherwise the other half
record RowKey(Stage stage, long timeMs, long major, long minor) implements Writable, Comparable<RowKey> {
    static final int BYTES = 1 + 3 * Long.BYTES;
    static final long DAY_MS = 86_400_000;
    private static final Stage[] STAGES = Stage.values();

    enum Stage {
        OPEN,
        PAID,
        REJECTED
    }

    static RowKey ofPaid(long timeMs, long height, int index, boolean isSent) {
        return new RowKey(Stage.PAID, timeMs, height, 2L * index + (isSent ? 0 : 1));
    }

    /// Below every row of this time.
    static RowKey before(Stage stage, long timeMs) {
        return new RowKey(stage, timeMs, 0, 0);
    }

    RowKey in(Stage other) {
        return new RowKey(other, timeMs, major, minor);
    }

    long day() {
        return timeMs / DAY_MS;
    }

    static RowKey read(Reader in) {
        return new RowKey(in.oneOf(STAGES), in.u64(), in.i64(), in.i64());
    }

    @Override
    public void write(Writer out) {
        out.u8(stage.ordinal()).u64(timeMs).i64(major).i64(minor);
    }

    byte[] bytes() {
        return new Writer(BYTES).put(this).finish();
    }

    @Override
    public int compareTo(RowKey that) {
        if (timeMs != that.timeMs) return Long.compare(timeMs, that.timeMs);
        if (major != that.major) return Long.compareUnsigned(major, that.major);
        return minor != that.minor ? Long.compareUnsigned(minor, that.minor) : stage.compareTo(that.stage);
    }
}
