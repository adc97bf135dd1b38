package meridian.protocol.flow;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// A fixed limit of rate for a bank that offers more than it could ever be served, while another bank of its process
/// pays. A [Headroom] would serve such a flood at the full rate, and that slows the others. Any thread may call it.
///
/// It goes by what is offered, so it cannot keep itself in force. It only makes work wait, and leaves the refusing to
/// the bank's [Headroom]. Amounts are in transfers. See `journal/beside-a-flood.md`.
public final class FloodLimit {
    public static final long HELD_TO_PER_SECOND = 40_000;
    private static final long FLOOD_PER_SECOND = 600_000;

    /// What a caller sends in one go comes within this time.
    private static final long NOTICED_AFTER_NANOS = 8_000_000;

    /// A burst of any size is forgotten after this long, and a flood after as long again as it has lasted.
    private static final long LEAST_MEMORY_NANOS = 20_000_000;

    private static final long LONGEST_MEMORY_NANOS = 500_000_000;
    private static final long LONGEST_NAP_NANOS = 50_000_000;
    private static final long PRESENCE_NANOS = 5_000_000_000L;

    /// Remembers the last two banks of a process that have paid.
    public static final class Company {
        private record Paid(FloodLimit bank, long nanos) {}

        private @Nullable Paid latest;
        private @Nullable Paid other;

        private synchronized void paid(FloodLimit bank, long now) {
            other = latestBut(bank);
            latest = new Paid(bank, now);
        }

        private synchronized boolean hasAnotherThan(FloodLimit bank, long now) {
            Paid another = latestBut(bank);
            return another != null && now - another.nanos < PRESENCE_NANOS;
        }

        private @Nullable Paid latestBut(FloodLimit bank) {
            return latest != null && latest.bank.equals(bank) ? other : latest;
        }
    }

    private final Company company;
    private final TokenBucket pace;
    private long sinceNanos;

    /// When all that was offered would have been taken at [#FLOOD_PER_SECOND].
    private long untilNanos;

    public FloodLimit(Company company, long now) {
        this.company = company;
        pace = new TokenBucket(HELD_TO_PER_SECOND, Duration.ofMillis(5), now);
        sinceNanos = untilNanos = now;
    }

    /// Counts work when it comes, whatever becomes of it.
    public synchronized void offered(long transfers, long now) {
        if (now - untilNanos >= 0) sinceNanos = untilNanos = now;
        long aheadNanos = untilNanos - now + (long) (transfers * 1e9 / FLOOD_PER_SECOND);
        long memoryNanos = Math.min(LEAST_MEMORY_NANOS + now - sinceNanos, LONGEST_MEMORY_NANOS);
        untilNanos = now + Math.min(aheadNanos, memoryNanos);
    }

    /// Zero if the work may start, and otherwise how soon to ask again.
    public synchronized long nanosToWait(long transfers, long now) {
        return !isHeld(now) || pace.tryTake(transfers, now) ? 0 : Math.min(untilNanos - now, LONGEST_NAP_NANOS);
    }

    public synchronized boolean isHeld(long now) {
        return isFlooding(now) && company.hasAnotherThan(this, now);
    }

    /// Nobody gives way to a bank that floods too.
    public synchronized void paid(long now) {
        if (!isFlooding(now)) company.paid(this, now);
    }

    private boolean isFlooding(long now) {
        return untilNanos - now > 0 && now - sinceNanos > NOTICED_AFTER_NANOS;
    }
}
