package meridian.replica.liveness;

import java.util.OptionalLong;
import meridian.protocol.committee.Committee;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Notices within tens of milliseconds that a busy leader has stopped. Such a leader beats whenever it does not
/// propose, so the limit depends on no round trip or sync, only on the pauses from which leaders have lately come back.
/// It outlives epochs.
public final class Silence {
    private final Timing timing;
    private int seat = Committee.NO_SEAT;
    private long busyNanos;
    private long heardNanos;
    private long pauseNanos;
    private long pausedNanos;

    public Silence(Timing timing) {
        this.timing = timing;
    }

    /// The leader has proposed batches, which binds it to beat for an idle interval.
    public void busy(int leader, long arrivedNanos) {
        if (leader != seat) heardNanos = arrivedNanos;
        seat = leader;
        busyNanos = arrivedNanos;
    }

    public void heard(int from, long arrivedNanos) {
        if (from != seat) return;
        long gapNanos = arrivedNanos - heardNanos;
        if (isBound() && gapNanos < timing.nanos(Span.IDLE_INTERVAL) && gapNanos > usualPauseNanos(arrivedNanos)) {
            pauseNanos = gapNanos;
            pausedNanos = arrivedNanos;
        }
        heardNanos = arrivedNanos;
    }

    /// A new leader is judged only from its first batches on.
    public void reset() {
        seat = Committee.NO_SEAT;
    }

    /// When the leader must be heard again, if it is bound to beat.
    public OptionalLong deadlineNanos(long lagNanos) {
        if (seat == Committee.NO_SEAT || !isBound()) return OptionalLong.empty();
        return OptionalLong.of(heardNanos
                + Math.max(timing.nanos(Span.SILENCE), usualPauseNanos(heardNanos) + timing.nanos(Span.JITTER))
                + lagNanos);
    }

    private boolean isBound() {
        return heardNanos - busyNanos < timing.nanos(Span.IDLE_INTERVAL) / 2;
    }

    private long usualPauseNanos(long nowNanos) {
        return (long)
                (pauseNanos * Math.clamp(1 - (double) (nowNanos - pausedNanos) / timing.nanos(Span.MEMORY), 0, 1));
    }
}
