package meridian.gateway.mirror;

import java.time.Duration;
import java.util.Comparator;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Names one log of a [Mirror]. Only one life of one gateway ever adds to it, so its copies differ only in what they
/// lack.
///
/// @param lastDay since 1970 in UTC. The log is deleted whole after it
/// @param life is random, and new whenever a gateway opens its store
public record LogName(Shelf shelf, int lastDay, long life) implements Writable, Comparable<LogName> {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final int LAST_DAY = 0xFFFF;
    private static final Comparator<LogName> ORDER = Comparator.comparing(LogName::shelf)
            .thenComparingInt(LogName::lastDay)
            .thenComparingLong(LogName::life);

    static int dayOf(long timeMs) {
        return Math.clamp(timeMs / DAY_MS, 0, LAST_DAY);
    }

    static LogName read(Reader in) {
        return new LogName(in.oneOf(Shelf.values()), in.u16(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u8(shelf.ordinal()).u16(lastDay).u64(life);
    }

    @Override
    public int compareTo(LogName other) {
        return ORDER.compare(this, other);
    }
}
