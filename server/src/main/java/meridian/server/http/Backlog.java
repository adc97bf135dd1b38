package meridian.server.http;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/// One party's open requests, and whether one more would wait too long. It weighs them by their bytes, and goes by the
/// rate at which they have lately been served. Any thread may call it.
///
/// A burst or a stall is let through, as long as it holds only a few seconds of the best recent rate. Beyond that the
/// party is overloaded. It may then have open only what half a second serves, until nothing has been refused for a
/// while. Whatever is served sooner raises the limit, so the limit cannot keep itself in force.
final class Backlog {
    /// No backlog counts before it is this old, since the rate may not have shown yet.
    static final long GRACE_NANOS = 250_000_000;

    /// About 19,000 transfers, which are never a sign of overload.
    static final long BURST_BYTES = 2 << 20;

    /// Longer than a change of leader or a failover takes.
    static final double STALL_SECONDS = 3;

    private static final double PEAK_MEMORY_NANOS = 10e9;
    private static final double HORIZON_NANOS = 500e6;
    private static final double LONGEST_HORIZON_NANOS = 1e9;
    private static final long LEAST_BYTES = 128 << 10;
    private static final long CALM_AFTER_NANOS = 2_000_000_000L;

    /// A handler that refuses has far more than this to do.
    private static final long SHUT_NANOS = 50_000_000;

    /// The most that a body counts while it comes at its caller's pace, so that a slow one keeps nobody out.
    private static final long ARRIVING_BYTES = LEAST_BYTES / 2;

    /// One request.
    final class Entry {
        private long bytes;
        private long sinceNanos;
        private boolean isAlone;
        private boolean hasLeft;

        /// From now on it waits for the server, and not for its caller. It may be told again as it grows.
        void waits(long allBytes, long now) {
            synchronized (Backlog.this) {
                if (hasLeft) return;
                if (waiting.add(this)) {
                    sinceNanos = now;
                    isAlone = waitingBytes <= LEAST_BYTES && allBytes <= LEAST_BYTES;
                    waitingBytes += bytes;
                }
                waitingBytes += allBytes - bytes;
                openBytes += allBytes - bytes;
                bytes = allBytes;
            }
        }

        void served(long now) {
            synchronized (Backlog.this) {
                if (!leave()) return;
                rate.add(bytes, now);
                peak.raiseTo(rate.perSecond(now), now);
                if (isAlone) unloadedWaitNanos = now - sinceNanos;
            }
        }

        /// Its handler had no room for it.
        void turnedAway(long now) {
            synchronized (Backlog.this) {
                leave();
                refusedNanos = now;
                shutUntilNanos = now + SHUT_NANOS;
            }
        }

        /// Says whether it was still open. Only the first way of leaving counts.
        boolean leave() {
            synchronized (Backlog.this) {
                if (hasLeft) return false;
                hasLeft = true;
                openBytes -= bytes;
                if (waiting.remove(this)) waitingBytes -= bytes;
                return true;
            }
        }
    }

    private final SequencedSet<Entry> waiting = new LinkedHashSet<>();
    private final RecentRate rate;
    private final RecentRate peak;
    private long openBytes;
    private long waitingBytes;
    private long refusedNanos;
    private long shutUntilNanos;

    /// Where even a small backlog waits longer than the horizon, the limit would shrink for ever.
    private long unloadedWaitNanos;

    Backlog(long now) {
        rate = new RecentRate(HORIZON_NANOS, now);
        peak = new RecentRate(PEAK_MEMORY_NANOS, now);
        shutUntilNanos = now;
        refusedNanos = now - CALM_AFTER_NANOS;
    }

    /// Decides about a new request.
    synchronized boolean refuses(long now) {
        boolean refuses = now - refusedNanos < CALM_AFTER_NANOS ? isAtItsLimit(now) : isOverloaded(now);
        if (refuses) refusedNanos = now;
        return refuses;
    }

    synchronized Entry enter(long announcedBytes) {
        var entry = new Entry();
        entry.bytes = Math.min(announcedBytes, ARRIVING_BYTES);
        openBytes += entry.bytes;
        return entry;
    }

    private boolean isOverloaded(long now) {
        return waitingBytes > BURST_BYTES
                && now - waiting.getFirst().sinceNanos > GRACE_NANOS
                && waitingBytes > STALL_SECONDS * peak.perSecond(now);
    }

    private boolean isAtItsLimit(long now) {
        double horizonNanos = Math.clamp(1.25 * unloadedWaitNanos, HORIZON_NANOS, LONGEST_HORIZON_NANOS);
        return now - shutUntilNanos < 0 || openBytes > Math.max(LEAST_BYTES, rate.perSecond(now) * horizonNanos / 1e9);
    }
}
