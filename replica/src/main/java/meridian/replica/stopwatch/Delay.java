package meridian.replica.stopwatch;

import java.util.Arrays;
import meridian.protocol.vote.Rank;
import org.jspecify.annotations.Nullable;

/// How long one member takes to give one kind of signature. It times one block at a time, and skips those between.
final class Delay {
    private static final int SAMPLES = 7;

    /// Even an idle ledger has a block this often, so a longer wait stands for the blocks that it skipped too.
    private static final long SKIPPED_NANOS = 200_000_000;

    private final long[] samples = new long[SAMPLES];
    private int next;
    private Rank signed = new Rank(0, 0);
    private @Nullable Rank awaited;
    private long leftView = -1;
    private long sinceNanos;

    void due(Rank block, long nowNanos) {
        if (awaited != null || block.view() <= leftView) return;
        sinceNanos = nowNanos;
        if (block.isAbove(signed)) awaited = block;
        else sample(0);
    }

    /// A vote still counts after its view has ended, since a slow member's often comes only then.
    void signed(Rank block, long nowNanos) {
        signed = block;
        if (awaited == null || awaited.isAbove(block)) return;
        awaited = null;
        sample(nowNanos - sinceNanos);
    }

    /// The member has left this view, and owes no vote in it.
    void excuse(long view) {
        leftView = Math.max(leftView, view);
        if (awaited != null && awaited.view() <= view) awaited = null;
    }

    /// The median of late, or the age of a signature that is still missing if that is more.
    long nanos(long nowNanos) {
        long[] sorted = samples.clone();
        Arrays.sort(sorted);
        return Math.max(sorted[SAMPLES / 2], awaited != null ? nowNanos - sinceNanos : 0);
    }

    private void sample(long nanos) {
        for (long left = Math.clamp(nanos / SKIPPED_NANOS, 1, SAMPLES); left > 0; left--) {
            samples[next] = Math.max(0, nanos);
            next = (next + 1) % SAMPLES;
        }
    }
}
