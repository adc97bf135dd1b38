package meridian.replica.pool;

import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// When batches arrive within the gateways' tick. Busy gateways sign on that tick, so their batches come in bursts, and
/// one block just after a burst serves them sooner than more blocks on a timer of their own.
///
/// It is learnt from arrivals alone, so it needs no agreement of clocks, and whoever skews it costs the others less
/// than a tick.
public final class Cadence {
    private static final int PHASES = 24;

    /// An arrival's weight halves in about 130 ms.
    private static final long FADING_NANOS = 20_000_000;

    private static final double FADING = 0.9;

    /// With fewer, chance alone makes bursts.
    private static final double LEAST_ARRIVALS = 64;

    /// The mean wait that is worth the saved blocks, as a part of the block interval. A plain timer's is a half.
    private static final double WORTHWHILE_WAIT = 0.6;

    private final long tickNanos;
    private final long blockNanos;
    private final double[] arrivals = new double[PHASES];
    private long fadedNanos;

    /// The phase at whose end to propose, or -1.
    private int best = -1;

    public Cadence(Timing timing, long nowNanos) {
        tickNanos = timing.nanos(Span.BATCH_TICK);
        blockNanos = timing.nanos(Span.BLOCK_INTERVAL);
        fadedNanos = nowNanos;
    }

    public void arrived(long nanos) {
        fade(nanos);
        arrivals[(int) (Math.floorMod(nanos, tickNanos) * PHASES / tickNanos)]++;
    }

    /// Whether batches have lately come in bursts.
    public boolean isSteady(long nowNanos) {
        fade(nowNanos);
        return best >= 0;
    }

    /// When to propose the block after the one of `lastNanos`: at the end of the burst that is nearest to the end of
    /// the interval, or without bursts at that end itself.
    public long nextBlockNanos(long lastNanos, long intervalNanos, long nowNanos) {
        if (!isSteady(nowNanos)) return lastNanos + intervalNanos;
        long earliestNanos = Math.max(nowNanos, lastNanos + Math.max(tickNanos, intervalNanos) - tickNanos / 2);
        long burstNanos = earliestNanos + Math.floorMod((best + 1) * tickNanos / PHASES - earliestNanos, tickNanos);
        return Math.max(burstNanos, lastNanos + blockNanos);
    }

    private void fade(long nowNanos) {
        long steps = (nowNanos - fadedNanos) / FADING_NANOS;
        if (steps <= 0) return;
        fadedNanos += steps * FADING_NANOS;
        double kept = StrictMath.pow(FADING, (double) steps);
        for (int phase = 0; phase < PHASES; phase++) arrivals[phase] *= kept;
        best = choose();
    }

    /// By the squares of the waits, since a batch that just misses its block waits a whole tick.
    private int choose() {
        double total = 0;
        for (double count : arrivals) total += count;
        if (total < LEAST_ARRIVALS) return -1;
        int chosen = -1;
        double leastSquares = Double.MAX_VALUE;
        for (int end = 0; end < PHASES; end++) {
            double waits = 0;
            double squares = 0;
            for (int phase = 0; phase < PHASES; phase++) {
                double waitNanos = (Math.floorMod(end - phase, PHASES) + 0.5) * tickNanos / PHASES;
                waits += arrivals[phase] * waitNanos;
                squares += arrivals[phase] * waitNanos * waitNanos;
            }
            if (squares < leastSquares && waits <= total * WORTHWHILE_WAIT * blockNanos) {
                chosen = end;
                leastSquares = squares;
            }
        }
        return chosen;
    }
}
