package meridian.replica.storage;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/// Reads the block log in endless passes, a little at a time, so that damage is found while peers still have the
/// blocks. On the log's loop.
public final class Scrubber {
    private static final int STEP_HEIGHTS = 1024;

    /// It rests this many times as long as a step took, or a slow disk would leave the loop no time for anything else.
    private static final int RESTS_PER_STEP = 9;

    private final RandomGenerator random;
    private final LongSupplier nanoTime;
    private long dueNanos;
    private boolean started;
    private long nextHeight;
    /// Fixed when a pass begins, since the chain may grow faster than it is read.
    private long lastHeightOfPass;

    public Scrubber(RandomGenerator random, LongSupplier nanoTime) {
        this.random = random;
        this.nanoTime = nanoTime;
        dueNanos = nanoTime.getAsLong();
    }

    public void step(BlockLog log, int maxBytes) {
        long startNanos = nanoTime.getAsLong();
        if (startNanos - dueNanos < 0) return;
        read(log, maxBytes);
        long now = nanoTime.getAsLong();
        dueNanos = now + RESTS_PER_STEP * (now - startNanos);
    }

    private void read(BlockLog log, int maxBytes) {
        List<HeightRange> held = log.ranges();
        if (held.isEmpty()) return;
        if (!started || nextHeight > lastHeightOfPass) {
            lastHeightOfPass = held.getLast().last();
            // The first pass begins anywhere, so that frequent restarts do not keep checking the same blocks.
            nextHeight = started ? 0 : random.nextLong(held.getFirst().first(), lastHeightOfPass + 1);
            started = true;
        }
        long first = held.stream()
                .filter(range -> range.last() >= nextHeight)
                .map(range -> Math.max(range.first(), nextHeight))
                .findFirst()
                .orElse(lastHeightOfPass + 1);
        nextHeight = first + log.read(first, first + STEP_HEIGHTS, maxBytes).size();
    }
}
