package meridian.replica.consensus;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/// How often a leader proposes, and how much it keeps in flight. Both follow the *delay*: how much longer its blocks
/// take to be certified than the network alone needs. That tells how hard the quorum is working, whatever it is short
/// of.
///
/// Blocks grow with the delay, because a transfer costs less in a large one. And the window holds the delay near a
/// target, so that a backlog waits in the pools, where banks are served fairly, and not in the members' pipelines.
final class Pace {
    private static final long TARGET_DELAY_NANOS = Duration.ofMillis(25).toNanos();
    private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final int BLOCKS_PER_DELAY = 3;
    private static final int MAX_WINDOW_BYTES = Voter.MAX_UNCERTIFIED_BYTES / 2;

    /// Without a backlog the window returns to this, or it would stay just wide enough and bite at every hiccup.
    private static final int OPEN_WINDOW_BYTES = MAX_WINDOW_BYTES / 2;

    /// @param limited whether the window or its own size kept batches out of it
    private record Proposed(long height, long nanos, int bytes, boolean limited) {}

    private final OrderingSettings settings;
    private final Patience patience;
    private final Deque<Proposed> uncertified = new ArrayDeque<>();
    private long quickestNanos = Long.MAX_VALUE;
    private long delayNanos;

    private long windowBytes = OPEN_WINDOW_BYTES;

    Pace(OrderingSettings settings, Patience patience) {
        this.settings = settings;
        this.patience = patience;
    }

    long intervalNanos() {
        long leastNanos = settings.blockInterval().toNanos();
        return Math.clamp(delayNanos / BLOCKS_PER_DELAY, leastNanos, Math.max(leastNanos, MAX_INTERVAL_NANOS));
    }

    long windowBytes() {
        return windowBytes;
    }

    void proposed(long height, long nowNanos, int bytes, boolean limited) {
        uncertified.add(new Proposed(height, nowNanos, bytes, limited));
        if (uncertified.size() > BlockTree.MAX_DEPTH) uncertified.removeFirst();
    }

    void certified(long height, long nowNanos) {
        while (!uncertified.isEmpty() && uncertified.getFirst().height() <= height) {
            Proposed block = uncertified.removeFirst();
            long tookNanos = nowNanos - block.nanos();
            quickestNanos = Math.min(quickestNanos, tookNanos);
            long lateNanos = Math.clamp(tookNanos - networkNanos(), 0, BLOCKS_PER_DELAY * MAX_INTERVAL_NANOS);
            delayNanos += (lateNanos - delayNanos) / 16;
            if (block.limited()) steer(block.bytes(), lateNanos);
            else if (windowBytes < OPEN_WINDOW_BYTES) windowBytes += block.bytes() / 4;
        }
    }

    /// Four trips, and a little more where the members are further from each other than from the leader.
    private long networkNanos() {
        return Math.clamp(quickestNanos, 2 * patience.roundTripNanos(), 5 * patience.roundTripNanos() / 2);
    }

    /// One window's worth of blocks changes the window by at most a sixteenth. So a hiccup passes through the open
    /// window, where all banks share its wait, and only a lasting backlog is left to the banks that cause it.
    private void steer(int blockBytes, long lateNanos) {
        long spareNanos = Math.max(TARGET_DELAY_NANOS - lateNanos, -TARGET_DELAY_NANOS);
        long changeBytes = blockBytes * spareNanos / TARGET_DELAY_NANOS / 16;
        windowBytes = Math.clamp(windowBytes + changeBytes, InFlight.ASSURED_BYTES, MAX_WINDOW_BYTES);
    }
}
