package meridian.protocol.proof;

import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// How much of its share of the block log a bank had used at some second of ledger time. The share comes back evenly
/// over a day, in whole seconds, so that no rounding depends on how often the bank pays.
public record LogUsage(long bytes, long second) implements Writable {
    public static final LogUsage NONE = new LogUsage(0, 0);

    private static final long SECONDS_PER_DAY = 86_400;

    /// What is still used at a ledger time that is no earlier.
    public long bytesAt(long timeMs, long bytesPerDay) {
        long perSecond = bytesPerDay / SECONDS_PER_DAY;
        long elapsed = Math.max(0, timeMs / 1000 - second);
        return elapsed > bytes / perSecond ? 0 : bytes - elapsed * perSecond;
    }

    public LogUsage plus(long addedBytes, long timeMs, long bytesPerDay) {
        return new LogUsage(bytesAt(timeMs, bytesPerDay) + addedBytes, timeMs / 1000);
    }

    /// As if it had been counted so much earlier.
    public LogUsage earlierBy(long seconds) {
        return new LogUsage(bytes, Math.max(0, second - seconds));
    }

    static LogUsage read(Reader in) {
        return new LogUsage(in.u64(), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u64(bytes).u64(second);
    }
}
