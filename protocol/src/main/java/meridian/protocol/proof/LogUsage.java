package meridian.protocol.proof;

import meridian.protocol.chain.Batch;
import meridian.protocol.chain.Limits;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// How much of its share of the block log a bank had used at some second of ledger time. The share comes back evenly
/// over a day, in whole seconds, so that no rounding depends on how often the bank pays.
public record LogUsage(long bytes, long second) implements Writable {
    public static final LogUsage NONE = new LogUsage(0, 0);

    /// A leader's execution may trail a voter's by this many of one bank's batches, and it still has room for what is
    /// owed.
    public static final long TRAILING_BATCHES = 4L * Limits.WINDOW_BATCHES;

    /// A bank may be this part of a day's share ahead of its even rate.
    private static final int BURSTS_PER_DAY = 8;

    private static final long SECONDS_PER_DAY = 86_400;

    /// The most that a bank may add at once. Where the share has room for a bank to be owed its batches, so has this.
    public static long burstBytes(long bytesPerDay) {
        long neverOwed = TRAILING_BATCHES * Batch.MAX_SIZE_BYTES;
        long least = bytesPerDay > neverOwed ? Math.min(bytesPerDay, 2 * neverOwed) : 0;
        return Math.max(least, bytesPerDay / BURSTS_PER_DAY);
    }

    /// What the bank may still add. Honest leaders order none of its batches unless this is above zero.
    public long leftBytesAt(long timeMs, long bytesPerDay) {
        return burstBytes(bytesPerDay) - bytesAt(timeMs, bytesPerDay);
    }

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
