package meridian.replica.liveness;

import java.util.HashMap;
import java.util.Map;
import meridian.protocol.committee.Committee;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// The members that urge one turn's leader to hand over. It obeys f+1, which liars alone never are. Voters hold it
/// to that once they have heard a quorum, of whom it must have heard f+1. So a false alarm costs a handover, and
/// never a view. `model/patience.pml` checks this.
public final class Urges {
    private final Timing timing;
    private final Committee committee;
    private final Map<Integer, Long> heardNanos = new HashMap<>();
    private @Nullable Long quorumNanos;

    public Urges(Timing timing, Committee committee) {
        this.timing = timing;
        this.committee = committee;
    }

    public void heard(int seat, long nowNanos) {
        heardNanos.put(seat, nowNanos);
        if (quorumNanos == null && standing(nowNanos) >= committee.quorum()) quorumNanos = nowNanos;
    }

    public boolean include(int seat) {
        return heardNanos.containsKey(seat);
    }

    /// A member repeats itself for the rest of the turn, since the others may not have seen that begin.
    public boolean isDueFrom(int seat, long nowNanos) {
        Long lastNanos = heardNanos.get(seat);
        return lastNanos == null || nowNanos - lastNanos >= timing.nanos(Span.HEARTBEAT_INTERVAL);
    }

    public boolean mustBeObeyed(long nowNanos) {
        return !heardNanos.isEmpty() && standing(nowNanos) > committee.faults();
    }

    public boolean areIgnoredFor(long nanos, long nowNanos) {
        return quorumNanos != null && nowNanos - quorumNanos > nanos;
    }

    private long standing(long nowNanos) {
        return heardNanos.values().stream()
                .filter(nanos -> nowNanos - nanos < timing.nanos(Span.DOUBT))
                .count();
    }
}
