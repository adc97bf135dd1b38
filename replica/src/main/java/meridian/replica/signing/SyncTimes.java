package meridian.replica.signing;

import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// How long the signing record's syncs take. Timeouts allow for that, so a disk that hung must not pass for a slow one
/// once it is back. Written on the journal's loop, and read on any.
public final class SyncTimes {
    private long lastNanos;
    private volatile long usualNanos;
    private volatile @Nullable Long begunNanos;

    void began(long nowNanos) {
        begunNanos = nowNanos;
    }

    void ended(long nowNanos) {
        long tookNanos = runningNanos(nowNanos);
        long averageNanos = (7 * usualNanos + Math.min(tookNanos, Math.max(Timing.HUNG_SYNC_NANOS, lastNanos))) / 8;
        // The average falls only with further syncs, and a view that waits for a timeout makes none.
        usualNanos = Math.min(averageNanos, Math.max(Timing.HUNG_SYNC_NANOS / 4, Math.max(tookNanos, lastNanos)));
        lastNanos = tookNanos;
        begunNanos = null;
    }

    public long usualNanos() {
        return usualNanos;
    }

    /// The age of the sync that is under way, or zero.
    public long runningNanos(long nowNanos) {
        Long since = begunNanos;
        return since == null ? 0 : Math.max(0, nowNanos - since);
    }
}
