package meridian.replica.flow;

import java.util.ArrayDeque;
import java.util.Deque;
import meridian.protocol.chain.Limits;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// How often a leader proposes, and how much it keeps in flight. Both follow the *delay*: how much longer its blocks
/// take to be certified than the network alone needs. That tells how hard the quorum is working, whatever it is short
/// of.
///
/// Blocks grow with the delay, because a transfer costs less in a large one. And the window holds the delay near a
/// target, so that a backlog waits in the pools, where banks are served fairly, and not in the members' pipelines.
public final class Pace {
    /// The rest of a block is room for the banks' assured shares.
    private static final int BUDGET_BYTES = Limits.BLOCK_BYTES / 2;
    private static final int BLOCKS_PER_DELAY = 3;
    private static final int MAX_WINDOW_BYTES = Limits.UNCERTIFIED_BYTES / 2;
    private static final int MAX_TIMED_BLOCKS = 512;
    private static final int BURST_BATCHES = 16;

    /// Without a backlog the window returns to this, or it would stay just wide enough and bite at every hiccup.
    private static final int OPEN_WINDOW_BYTES = MAX_WINDOW_BYTES / 2;

    /// @param limited whether the window or its own size kept batches out of it
    private record Proposed(long height, long nanos, int bytes, boolean limited) {}

    private final Timing timing;
    private final Load load;
    private final Deque<Proposed> uncertified = new ArrayDeque<>();
    private long quickestNanos = Long.MAX_VALUE;
    private long delayNanos;

    private long windowBytes = OPEN_WINDOW_BYTES;

    private boolean lastWasFull;
    private long batchesSinceIdle;
    private long busySinceNanos;

    public Pace(Timing timing, Load load) {
        this.timing = timing;
        this.load = load;
    }

    /// The time from the last block to the next.
    public long intervalNanos() {
        return lastWasFull
                ? timing.nanos(Span.BLOCK_INTERVAL)
                : Math.clamp(
                        delayNanos / BLOCKS_PER_DELAY,
                        load.leastIntervalNanos(),
                        timing.nanos(Span.MAX_BLOCK_INTERVAL));
    }

    /// Whether the last block was as large as a block may be, so that more is probably waiting.
    public boolean lastWasFull() {
        return lastWasFull;
    }

    public int windowBytes() {
        return (int) windowBytes;
    }

    /// What the next block may take beyond the banks' assured shares.
    public long budgetBytes(InFlight inFlight) {
        return Math.min(windowBytes - inFlight.bytes(), BUDGET_BYTES);
    }

    /// Goes on with the window of the last turn's leader, since steering takes longer than a turn.
    public void inherit(int otherWindowBytes) {
        windowBytes = Math.clamp(otherWindowBytes, InFlight.ASSURED_BYTES, MAX_WINDOW_BYTES);
        uncertified.clear();
    }

    /// There is work again after a spell of none. Returns how long its first batch should wait for company.
    ///
    /// Gateways that sign on a tick send in bursts. The first batch would get a block of its own, and the rest
    /// would wait an interval anyway. So after a burst, the first of the next waits with them.
    public long resume(long nowNanos) {
        boolean wasBurst = batchesSinceIdle >= BURST_BATCHES
                && nowNanos - busySinceNanos < timing.nanos(Span.MAX_BLOCK_INTERVAL) / 2;
        batchesSinceIdle = 0;
        busySinceNanos = nowNanos;
        return wasBurst ? timing.nanos(Span.BLOCK_INTERVAL) : 0;
    }

    public void proposed(long height, int batches, int bytes, long budgetBytes, long nowNanos) {
        batchesSinceIdle += batches;
        lastWasFull = bytes >= BUDGET_BYTES || batches == Limits.BLOCK_BATCHES;
        uncertified.add(new Proposed(height, nowNanos, bytes, lastWasFull || bytes >= budgetBytes));
        if (uncertified.size() > MAX_TIMED_BLOCKS) uncertified.removeFirst();
    }

    public void certified(long height, long roundTripNanos, long nowNanos) {
        while (!uncertified.isEmpty() && uncertified.getFirst().height() <= height) {
            Proposed block = uncertified.removeFirst();
            long tookNanos = nowNanos - block.nanos();
            quickestNanos = Math.min(quickestNanos, tookNanos);
            long lateNanos = Math.clamp(
                    tookNanos - networkNanos(roundTripNanos),
                    0,
                    BLOCKS_PER_DELAY * timing.nanos(Span.MAX_BLOCK_INTERVAL));
            delayNanos += (lateNanos - delayNanos) / 16;
            if (block.limited()) steer(block.bytes(), lateNanos);
            else if (windowBytes < OPEN_WINDOW_BYTES) windowBytes += block.bytes() / 4;
        }
    }

    /// Four trips, and a little more where the members are further from each other than from the leader.
    private long networkNanos(long roundTripNanos) {
        return Math.clamp(quickestNanos, 2 * roundTripNanos, 5 * roundTripNanos / 2);
    }

    /// One window's worth of blocks changes the window by at most a sixteenth. So a hiccup passes through the open
    /// window, where all banks share its wait, and only a lasting backlog is left to the banks that cause it.
    private void steer(int blockBytes, long lateNanos) {
        long targetNanos = timing.nanos(Span.TARGET_DELAY);
        long spareNanos = Math.max(targetNanos - lateNanos, -targetNanos);
        long changeBytes = blockBytes * spareNanos / targetNanos / 16;
        windowBytes = Math.clamp(windowBytes + changeBytes, InFlight.ASSURED_BYTES, MAX_WINDOW_BYTES);
    }
}
