package meridian.protocol.flow;

import org.jspecify.annotations.Nullable;

/// Finds the pace at which a [Flood] hardly slows a process's other parties. It goes by their small writes, whose waits
/// are not of their own making, or by the large ones of a party that has no others. Any thread may call it.
public final class Neighbours {
    /// About 40,000 transfers. Each flood starts here, since a pace that is too high shows only after the harm.
    public static final long LEAST_BYTES_PER_SECOND = 4 << 20;
    /// About 400,000 transfers.
    public static final long MOST_BYTES_PER_SECOND = 48 << 20;

    static final long SMALL_BYTES = 16 << 10;

    /// A party that has had no write answered for this long is not given way to.
    static final long PRESENCE_NANOS = 5_000_000_000L;

    /// A write is late if it waits longer than all but this part of its party's do in calm times.
    private static final double LATE_WHEN_CALM = 0.1;

    private static final double LATE_BESIDE_A_FLOOD = 0.25;
    private static final double LEARNING_STEP = 0.1;
    private static final long ROUND_NANOS = 200_000_000;
    private static final int ROUND_WRITES = 20;

    /// Beside a rare payer a round ends after this long, and then counts as several.
    private static final long LONG_ROUND_NANOS = 2_000_000_000;

    private static final int STEPS_OF_A_LONG_ROUND = 4;
    private static final double FASTER = 1.1;
    private static final double SLOWER = 0.8;

    /// What was let in has been served by then.
    private static final long AFTERMATH_NANOS = 200_000_000;

    /// One party's. Its calls must not overlap.
    public final class Place {
        private volatile long answeredNanos;
        private final Usual small = new Usual();
        private final Usual large = new Usual();
        private long smallNanos;

        private Place(long now) {
            answeredNanos = smallNanos = now - PRESENCE_NANOS;
        }

        void answered(long bytes, long waitedNanos, long now) {
            answeredNanos = now;
            if (!equals(latest)) paid(this);
            if (bytes <= SMALL_BYTES) smallNanos = now;
            else if (now - smallNanos < PRESENCE_NANOS) return;
            (bytes <= SMALL_BYTES ? small : large).judge(waitedNanos, now);
        }

        /// The usual wait of one size of write.
        private final class Usual {
            private double lateNanos;

            void judge(long waitedNanos, long now) {
                if (lateNanos == 0) lateNanos = Math.max(1, waitedNanos);
                boolean isLate = waitedNanos > lateNanos;
                if (now - floodedNanos < AFTERMATH_NANOS) count(isLate, now);
                else lateNanos *= 1 + LEARNING_STEP * ((isLate ? 1 : 0) - LATE_WHEN_CALM);
            }
        }

        /// For a party that floods: whether another is paying.
        boolean mustGiveWay(long now) {
            Place other = latestBut(this);
            boolean must = other != null && now - other.answeredNanos < PRESENCE_NANOS;
            if (must) flooded(now);
            return must;
        }

        long bytesPerSecond() {
            return bytesPerSecond;
        }
    }

    private volatile @Nullable Place latest;
    private volatile long bytesPerSecond = LEAST_BYTES_PER_SECOND;
    private volatile long floodedNanos;

    // Guarded by this.
    private @Nullable Place beforeLatest;
    private boolean hasClock;
    private long roundNanos;
    private int writes;
    private int lateWrites;

    public synchronized Place join(long now) {
        if (!hasClock) floodedNanos = now - AFTERMATH_NANOS;
        hasClock = true;
        return new Place(now);
    }

    private synchronized void paid(Place place) {
        beforeLatest = latestBut(place);
        latest = place;
    }

    private synchronized @Nullable Place latestBut(Place place) {
        return place.equals(latest) ? beforeLatest : latest;
    }

    private synchronized void flooded(long now) {
        if (now - floodedNanos >= AFTERMATH_NANOS) beginRound(LEAST_BYTES_PER_SECOND, now);
        floodedNanos = now;
    }

    private synchronized void count(boolean isLate, long now) {
        writes++;
        if (isLate) lateWrites++;
        boolean isFew = writes < ROUND_WRITES;
        if (now - roundNanos < (isFew ? LONG_ROUND_NANOS : ROUND_NANOS)) return;
        double step = lateWrites > LATE_BESIDE_A_FLOOD * writes ? SLOWER : FASTER;
        beginRound((long) (bytesPerSecond * StrictMath.pow(step, isFew ? STEPS_OF_A_LONG_ROUND : 1)), now);
    }

    private void beginRound(long pace, long now) {
        bytesPerSecond = Math.clamp(pace, LEAST_BYTES_PER_SECOND, MOST_BYTES_PER_SECOND);
        roundNanos = now;
        writes = lateWrites = 0;
    }
}
