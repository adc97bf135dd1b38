package meridian.replica.liveness;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// How late each member has sent its heartbeats in the last few seconds, by its own clock. A certificate does
/// without a voter that stumbles, but every bank waits for a leader that does. So a member that stumbles far more than
/// a quorum of the others asks for no turn. At most f can, and none on the word of liars alone.
public final class Steadiness {
    private static final int HEARTBEATS = 64;

    /// A difference must be at least this part of the jitter.
    private static final int NOTICEABLE = 12;

    private final long jitterNanos;
    private final long intervalNanos;
    private final int quorum;
    private final Map<Integer, Long> sentNanos = new HashMap<>();
    private final long[] meanNanos;

    public Steadiness(Timing timing, int seats, int quorum) {
        this.jitterNanos = timing.nanos(Span.JITTER);
        this.intervalNanos = timing.nanos(Span.HEARTBEAT_INTERVAL);
        this.quorum = quorum;
        meanNanos = new long[seats];
    }

    /// One long pause says little of the next, so it counts as a short one.
    public void beat(int seat, long nanos) {
        Long lastNanos = sentNanos.put(seat, nanos);
        if (lastNanos == null) return;
        long lateNanos = Math.clamp(nanos - lastNanos - intervalNanos, 0, 3 * jitterNanos);
        meanNanos[seat] += (lateNanos - meanNanos[seat]) / HEARTBEATS;
    }

    public boolean stumbles(int seat, IntPredicate isPresent) {
        long steadyNanos = Math.min(meanNanos[seat] * 2 / 3, meanNanos[seat] - jitterNanos / NOTICEABLE);
        return IntStream.range(0, meanNanos.length)
                        .filter(other -> meanNanos[other] < steadyNanos && isPresent.test(other))
                        .count()
                >= quorum;
    }
}
