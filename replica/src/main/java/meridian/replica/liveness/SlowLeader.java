package meridian.replica.liveness;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import meridian.replica.availability.AvailabilityGate;
import meridian.replica.pool.Pooled;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Spots a leader that stays under every timeout and is still slow. A window counts against it only if most of its
/// blocks were notarized late, or several banks and most of the active ones were served late, so no one bank can frame
/// it.
/// Old windows fade, so a hiccup is forgiven.
public final class SlowLeader {
    private static final double TOLERATED_WINDOWS = 2.5;
    private static final double FADE_PER_WINDOW = 0.02;

    private final Timing timing;
    private final Timeouts timeouts;
    private final long startedNanos;
    private final BitSet served = new BitSet();
    private final BitSet servedLate = new BitSet();
    private long windowStartNanos;
    private int lateBlocksInExcess;
    private double lateWindows;

    public SlowLeader(Timing timing, Timeouts timeouts, long nowNanos) {
        this.timing = timing;
        this.timeouts = timeouts;
        startedNanos = windowStartNanos = nowNanos;
    }

    /// A stream that is past the allowance has waited for a quorum to hold it, so it says nothing of the leader.
    public void proposed(List<Pooled> batches, long arrivedNanos) {
        long promptNanos = timeouts.promptNanos(arrivedNanos);
        batches.stream()
                .collect(Collectors.groupingBy(pooled -> pooled.batch().bank()))
                .forEach((bank, own) -> {
                    long sinceNanos = own.getFirst().arrivedNanos();
                    if (own.size() >= AvailabilityGate.ALLOWED_BATCHES || sinceNanos - startedNanos < 0) return;
                    served.set(bank);
                    if (arrivedNanos - sinceNanos > promptNanos) servedLate.set(bank);
                });
    }

    /// A leader can also be slow by sending its blocks late to just enough members, which the others see only here.
    public void notarized(long proposedNanos, long nowNanos) {
        lateBlocksInExcess += nowNanos - proposedNanos > timeouts.promptNanos(nowNanos) ? 1 : -1;
    }

    /// Closes the window if it is over.
    public void tick(long nowNanos) {
        if (nowNanos - windowStartNanos < timing.nanos(Span.SLOW_WINDOW)) return;
        int lateBanks = servedLate.cardinality();
        boolean late = (lateBanks > 1 && 2 * lateBanks > served.cardinality()) || lateBlocksInExcess > 0;
        lateWindows = Math.clamp(lateWindows - FADE_PER_WINDOW, 0, TOLERATED_WINDOWS - 0.5) + (late ? 1 : 0);
        lateBlocksInExcess = 0;
        served.clear();
        servedLate.clear();
        windowStartNanos = nowNanos;
    }

    public boolean isSlow() {
        return lateWindows > TOLERATED_WINDOWS;
    }
}
