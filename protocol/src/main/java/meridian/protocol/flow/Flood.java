package meridian.protocol.flow;

import java.time.Duration;

/// Holds one party to the pace that its [Neighbours] can bear, for as long as it offers more than it could ever be
/// served. Any thread may call it. See `journal/beside-a-flood.md`.
///
/// It goes by what is offered and not by what is refused, so it cannot keep itself in force. A caller that waits for
/// its answers offers nothing meanwhile, and is soon let go. So at first a write only waits, and none is refused before
/// the flood has proved to be no burst.
public final class Flood {
    /// An operation in a request, for callers that have no bytes to count.
    public static final long BYTES_OF_AN_OPERATION = 105;

    private static final long BYTES_PER_SECOND = Neighbours.MOST_BYTES_PER_SECOND * 5 / 4;

    /// What a caller sends in one go comes within this time.
    private static final long NOTICED_AFTER_NANOS = 8_000_000;

    private static final long BURST_NANOS = 250_000_000;
    /// A flood that outlasts a burst is certain once it is this far ahead, or this old.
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

    public Flood(Neighbours.Place place, long now) {
        this.place = place;
        bearable = new TokenBucket(place::bytesPerSecond, Duration.ofMillis(5), now);
        sinceNanos = untilNanos = now;
    }

    /// Counts a write by its head, whatever becomes of it.
    public synchronized void offered(long bytes, long now) {
        if (now - untilNanos >= 0) sinceNanos = untilNanos = now;
        long aheadNanos = untilNanos - now + (long) (bytes * 1e9 / BYTES_PER_SECOND);
        long memoryNanos = Math.min(LEAST_MEMORY_NANOS + now - sinceNanos, LONGEST_MEMORY_NANOS);
        untilNanos = now + Math.min(aheadNanos, memoryNanos);
    }

    /// Counts what a chunked body has brought beyond its head's word. If it has been admitted, later writes pay.
    public synchronized void grew(long bytes, boolean isAdmitted, long now) {
        offered(bytes, now);
        if (isAdmitted && isHeld(now)) bearable.take(bytes, now);
    }

    /// Zero if a write may start, and otherwise how soon to ask again.
    public synchronized long admit(long bytes, long now) {
        return !isHeld(now) || bearable.tryTake(bytes, now) ? 0 : Math.min(untilNanos - now, LONGEST_NAP_NANOS);
    }

    public synchronized boolean isHeld(long now) {
        return isOn(now) && place.mustGiveWay(now);
    }

    /// For a write that may not start: whether it should be refused, in place of waiting.
    public synchronized boolean isCertain(long now) {
        return now - sinceNanos > (untilNanos - now > CERTAIN_AHEAD_NANOS ? BURST_NANOS : CERTAIN_AFTER_NANOS);
    }

    /// A party that floods is no judge of how others are slowed.
    public synchronized void answered(long bytes, long waitedNanos, long now) {
        if (!isOn(now)) place.answered(bytes, waitedNanos, now);
    }

    private boolean isOn(long now) {
        return untilNanos - now > 0 && now - sinceNanos > NOTICED_AFTER_NANOS;
    }
}
