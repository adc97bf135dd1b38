package meridian.replica.liveness;

import java.util.OptionalLong;
import meridian.protocol.committee.Committee;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// Notices within tens of milliseconds that a busy leader has stopped. Such a leader beats whenever it does not
/// propose, so the limit depends on no round trip or sync, only on the pauses from which leaders have lately come back.
/// It outlives epochs.
///
/// Between distant sites a view change costs more than most pauses. So there a leader has a *grace*, in which the
/// members of its site are heard in its place. A site that goes dark gets none, since they fall silent with it.
public final class Silence {
    private final Timing timing;
    private int seat = Committee.NO_SEAT;
    private long busyNanos;
    private long heardNanos;
    private long graceNanos;
    private long excusedNanos;
    private long pauseNanos;
    private long pausedNanos;

    public Silence(Timing timing) {
        this.timing = timing;
    }

    /// The grace is what distance adds to the cost of a view change. That takes two round trips across the committee,
    /// which is nearer three of a central member's own.
    public void measured(long farRoundTripNanos) {
        long limitNanos = timing.nanos(Span.SILENCE);
        graceNanos =
                Math.clamp(3 * (farRoundTripNanos - limitNanos), 0, timing.nanos(Span.IDLE_INTERVAL) / 2 - limitNanos);
    }

    /// The leader has proposed batches, which binds it to beat for an idle interval.
    public void busy(int leader, long arrivedNanos) {
        if (leader != seat) beginAt(arrivedNanos);
        seat = leader;
        busyNanos = arrivedNanos;
    }

    public void heard(int from, long arrivedNanos) {
        if (from != seat) return;
        long gapNanos = arrivedNanos - heardNanos - excusedNanos;
        if (isBound() && gapNanos < timing.nanos(Span.IDLE_INTERVAL) && gapNanos > usualPauseNanos(arrivedNanos)) {
            pauseNanos = gapNanos;
            pausedNanos = arrivedNanos;
        }
        beginAt(arrivedNanos);
    }

    private void beginAt(long nanos) {
        heardNanos = nanos;
        excusedNanos = 0;
    }

    /// Another member of the leader's site is there. Within a beat of the leader's last word, that shows nothing.
    public void heardItsSite(long arrivedNanos) {
        long gapNanos = arrivedNanos - heardNanos;
        if (gapNanos > timing.nanos(Span.TICK)) excusedNanos = Math.max(excusedNanos, Math.min(gapNanos, graceNanos));
    }

    /// Whether the leader has missed a beat, and its site is heard in its place.
    public boolean isExcused(long nowNanos) {
        return excusedNanos > 0 && deadlineNanos(0).stream().anyMatch(deadline -> nowNanos - deadline < 0);
    }

    /// A new leader is judged only from its first batches on.
    public void reset() {
        seat = Committee.NO_SEAT;
    }

    /// When the leader must be heard again, if it is bound to beat.
    public OptionalLong deadlineNanos(long lagNanos) {
        if (seat == Committee.NO_SEAT || !isBound()) return OptionalLong.empty();
        return OptionalLong.of(heardNanos
                + excusedNanos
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
