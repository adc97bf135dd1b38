package meridian.replica.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.TreeMap;
import meridian.protocol.chain.Limits;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// This node's latest results and when it reached each: the yardstick for the other members.
final class OwnResults {
    private static final int MAX_RESULTS = 16_384;
    private static final int BLOCKS_AVERAGED = 16;

    /// A gap in ledger time that no change of leader explains.
    private static final long OUTAGE_MILLIS = 2000;

    private record Reached(Commit commit, long nanos) {}

    private final NavigableMap<Long, Reached> byHeight = new TreeMap<>();

    private final ArrayDeque<Reached> arriving = new ArrayDeque<>();
    private final long startedNanos;
    private int usualBlockBytes;
    private @Nullable Commit last;
    private long resumedHeight;
    private boolean isAheadOfClock;

    OwnResults(long startedNanos) {
        this.startedNanos = startedNanos;
    }

    /// Looks for an outage that took this node down too: a gap in ledger time that began before this process did. A
    /// node that restarted by itself sees no gap, and after a partition nobody has to start. May be called from any
    /// thread.
    synchronized void follow(Commit commit, long nowNanos, long wallMillis) {
        Commit before = last;
        last = commit;
        isAheadOfClock = commit.timeMillis() - Limits.CLOCK_LEAD_MILLIS > wallMillis;
        // The clock may have been set right since the start.
        long startedMillis =
                wallMillis - Duration.ofNanos(nowNanos - startedNanos).toMillis();
        if (before == null || before.height() == 0 || commit.height() != before.height() + 1) return;
        if (before.timeMillis() < startedMillis && commit.timeMillis() - before.timeMillis() >= OUTAGE_MILLIS)
            resumedHeight = commit.height();
    }

    /// Ledger time that is ahead of this node's clock shows no outage. Then this is the next height, and otherwise
    /// zero.
    synchronized long heightAfterUnseenOutage() {
        return isAheadOfClock && last != null ? last.height() + 1 : 0;
    }

    /// The first height after an outage that has ended since the last call, or zero.
    synchronized long takeResumedHeight() {
        long height = resumedHeight;
        resumedHeight = 0;
        return height;
    }

    /// May be called from any thread. The result counts from the next [#takeIn].
    synchronized void add(Commit commit, int blockBytes, long nowNanos) {
        usualBlockBytes += (blockBytes - usualBlockBytes) / BLOCKS_AVERAGED;
        if (arriving.size() == MAX_RESULTS) arriving.removeFirst();
        arriving.add(new Reached(commit, nowNanos));
    }

    synchronized int usualBlockBytes() {
        return usualBlockBytes;
    }

    synchronized void takeIn() {
        arriving.forEach(reached -> byHeight.put(reached.commit().height(), reached));
        arriving.clear();
        while (byHeight.size() > MAX_RESULTS) byHeight.pollFirstEntry();
    }

    /// Keeps the newest of those that are this old, so that a member further back is known to be at least that late.
    void forgetBefore(long nanos) {
        while (byHeight.size() > 1
                && byHeight.higherEntry(byHeight.firstKey()).getValue().nanos() - nanos < 0) {
            byHeight.pollFirstEntry();
        }
    }

    long height() {
        return byHeight.isEmpty() ? 0 : byHeight.lastKey();
    }

    @Nullable
    Commit at(long height) {
        Reached reached = byHeight.get(height);
        return reached == null ? null : reached.commit();
    }

    /// For how long this node has had a result above that height.
    long leadNanos(long height, long nowNanos) {
        var next = byHeight.higherEntry(height);
        return next == null ? 0 : nowNanos - next.getValue().nanos();
    }

    boolean advancedSince(long nanos) {
        return !byHeight.isEmpty() && byHeight.lastEntry().getValue().nanos() - nanos >= 0;
    }
}
