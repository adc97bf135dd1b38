package meridian.client.core.write;

import java.time.Duration;
import java.util.concurrent.ConcurrentSkipListMap;
import meridian.client.WindowFacts;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// What a gateway has lately proven of the ledger's window of credits. By that its writer signs no checked transfer
/// which the ledger would decline for its age or for the bank's quota, since that uses the id up. These are the payer's
/// duties in `model/window.py`.
public final class WindowWatch {
    /// An acceptance must have seen the height that this gateway had proved so long before.
    private static final long FRESH_NANOS = 2_000_000_000L;

    /// The window reaches back at least so far, also under a lying leader.
    private static final long REACH_NANOS = 8_000_000_000L;

    /// With no proof that was asked for in this time, it may have been paused or cut off while the window moved on.
    private static final long RECENT_NANOS = 3_000_000_000L;

    private final Loop loop;

    private final long bornNanos;

    /// By when they were proved, since a start or a gap, and as far back as the window reaches.
    private final ConcurrentSkipListMap<Long, Long> heights = new ConcurrentSkipListMap<>();

    private @Nullable WindowFacts facts;
    private long askedNanos;
    private volatile long tickedNanos;
    private volatile long floor;
    private volatile long leastSeen;

    WindowWatch(Loop loop) {
        this.loop = loop;
        bornNanos = loop.nanoTime();
    }

    /// The height that was proved 2 s ago. Any thread may ask.
    public long leastSeen() {
        return leastSeen;
    }

    /// An older acceptance will do if its transfer ends before the window can have passed it. Any thread may ask.
    ///
    /// @param leftMs until the transfer's deadline
    public boolean isFresh(long seen, long leftMs) {
        if (seen >= leastSeen) return true;
        long leftNanos = Duration.ofMillis(Math.clamp(leftMs, 0, REACH_NANOS / 1_000_000))
                .toNanos();
        return seen >= provedAgo(REACH_NANOS - leftNanos);
    }

    private long provedAgo(long nanos) {
        var then = heights.floorEntry(tickedNanos - nanos);
        if (then == null) then = heights.firstEntry();
        return then == null ? leastSeen : Math.max(then.getValue(), floor);
    }

    /// Null unless they are recent.
    @Nullable
    WindowFacts facts() {
        return loop.nanoTime() - askedNanos <= RECENT_NANOS ? facts : null;
    }

    /// @param knownHeight the highest that the gateway has a certificate of
    void proved(WindowFacts next, long questionNanos, long knownHeight) {
        if (facts != null && next.height() < facts.height()) return;
        if (facts() == null) heights.clear();
        if (facts == null || questionNanos - askedNanos > 0) askedNanos = questionNanos;
        facts = next;
        tick(knownHeight);
    }

    void tick(long knownHeight) {
        WindowFacts recent = facts();
        if (recent == null) return;
        tickedNanos = loop.nanoTime() - bornNanos;
        floor = recent.floor();
        if (heights.isEmpty() || heights.lastEntry().getValue() < knownHeight) heights.put(tickedNanos, knownHeight);
        Long oldestNeeded = heights.floorKey(tickedNanos - REACH_NANOS);
        if (oldestNeeded != null) heights.headMap(oldestNeeded).clear();
        leastSeen = provedAgo(FRESH_NANOS);
    }

    /// A restart ceremony uses heights again.
    void restarted() {
        facts = null;
        heights.clear();
        floor = 0;
        leastSeen = 0;
    }
}
