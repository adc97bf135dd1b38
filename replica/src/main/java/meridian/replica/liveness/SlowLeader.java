package meridian.replica.liveness;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import meridian.replica.pool.Pooled;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Spots a leader that stays under every timeout and is still slow: for most of the active banks, most batches are
/// notarized later than the network explains. A bank can make its own batches late, so they must be more than f banks,
/// or all of several.
///
/// Such a leader is skipped and not doubted, since a view change would cost more than the rest of its turn.
public final class SlowLeader {
    private final Timing timing;
    private final Timeouts timeouts;
    private final int faults;

    /// For each bank, how many more of its batches were late than prompt in this window.
    private int[] lateInExcess = {};

    private final BitSet active = new BitSet();

    private long windowStartNanos;

    public SlowLeader(Timing timing, Timeouts timeouts, int faults, long nowNanos) {
        this.faults = faults;
        this.timing = timing;
        this.timeouts = timeouts;
        windowStartNanos = nowNanos;
    }

    /// Takes a notarized block's batches, and says whether they close a window in which the leader was slow.
    public boolean notarized(List<Pooled> batches, long nowNanos) {
        long promptNanos = timeouts.promptNanos(nowNanos) + timeouts.roundTripNanos() / 2;
        for (Pooled pooled : batches) {
            boolean late = nowNanos - pooled.arrivedNanos() > promptNanos;
            int bank = pooled.batch().bank();
            if (bank >= lateInExcess.length) lateInExcess = Arrays.copyOf(lateInExcess, 2 * bank + 1);
            lateInExcess[bank] += late ? 1 : -1;
            active.set(bank);
        }
        if (nowNanos - windowStartNanos < timing.nanos(Span.DOUBT)) return false;
        long lateBanks =
                Arrays.stream(lateInExcess).filter(excess -> excess > 0).count();
        int banks = active.cardinality();
        boolean slow = lateBanks > 1 && (lateBanks == banks || lateBanks > Math.max(faults, banks / 2));
        Arrays.fill(lateInExcess, 0);
        active.clear();
        windowStartNanos = nowNanos;
        return slow;
    }
}
