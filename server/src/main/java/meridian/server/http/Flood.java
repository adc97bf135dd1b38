package meridian.server.http;

import java.time.Duration;
import meridian.protocol.flow.TokenBucket;

/// Holds one party to the pace that its [Neighbours] can bear, for as long as it offers more than it could ever be
/// served. Any thread may call it. See `journal/beside-a-flood.md`.
///
/// It goes by what is offered and not by what is refused, so it cannot keep itself in force. A caller that waits for
/// its answers offers nothing meanwhile, and is soon let go. So at first a write only waits, and none is refused before
/// the flood has proved to be no burst.
final class Flood {
    static final long BYTES_PER_SECOND = Shares.PARTY_BYTES_PER_SECOND * 5 / 4;

    /// What a caller sends in one go comes within this time.
    static final long NOTICED_AFTER_NANOS = 8_000_000;

    /// A flood that outlasts [Backlog#GRACE_NANOS] is certain once it is this far ahead, or this old.
    private static final long CERTAIN_AHEAD_NANOS = 125_000_000;

    private static final long CERTAIN_AFTER_NANOS = 1_000_000_000;

    /// A burst of any size is forgotten after this long, and a flood after as long again as it has lasted.
    private static final long LEAST_MEMORY_NANOS = 20_000_000;

    private static final long LONGEST_MEMORY_NANOS = 500_000_000;
    private static final long LONGEST_NAP_NANOS = 50_000_000;

    private final Neighbours.Place place;
    private final TokenBucket bearable;
    private long sinceNanos;

    /// When all that was offered would have been taken at [#BYTES_PER_SECOND].
    private long untilNanos;

    Flood(Neighbours.Place place, long now) {
        this.place = place;
        bearable = new TokenBucket(place::bytesPerSecond, Duration.ofMillis(5), now);
        sinceNanos = untilNanos = now;
    }

    /// Counts a write by its head, whatever becomes of it.
    synchronized void offered(long bytes, long now) {
        if (now - untilNanos >= 0) sinceNanos = untilNanos = now;
        long aheadNanos = untilNanos - now + (long) (bytes * 1e9 / BYTES_PER_SECOND);
        long memoryNanos = Math.min(LEAST_MEMORY_NANOS + now - sinceNanos, LONGEST_MEMORY_NANOS);
        untilNanos = now + Math.min(aheadNanos, memoryNanos);
    }

    /// Counts what a chunked body has brought beyond its head's word. If it has been admitted, later writes pay.
    synchronized void grew(long bytes, boolean isAdmitted, long now) {
        offered(bytes, now);
        if (isAdmitted && isOn(now) && place.mustGiveWay(now)) bearable.take(bytes, now);
    }

    /// Zero if a write may start, and otherwise how soon to ask again.
    ///
    /// @throws HttpError if it may not, and the flood is certain
    synchronized long admit(long bytes, long now) {
        long aheadNanos = untilNanos - now;
        long lastedNanos = now - sinceNanos;
        if (!isOn(now) || !place.mustGiveWay(now) || bearable.tryTake(bytes, now)) return 0;
        if (lastedNanos > (aheadNanos > CERTAIN_AHEAD_NANOS ? Backlog.GRACE_NANOS : CERTAIN_AFTER_NANOS))
            throw Exchange.overloaded("writes come faster than they could ever be served");
        return Math.min(aheadNanos, LONGEST_NAP_NANOS);
    }

    /// A party that floods is no judge of how others are slowed.
    synchronized void answered(long bytes, long waitedNanos, long now) {
        if (!isOn(now)) place.answered(bytes, waitedNanos, now);
    }

    private boolean isOn(long now) {
        return untilNanos - now > 0 && now - sinceNanos > NOTICED_AFTER_NANOS;
    }
}
