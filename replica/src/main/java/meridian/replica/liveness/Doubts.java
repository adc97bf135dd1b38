package meridian.replica.liveness;

import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import meridian.protocol.message.Doubt;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// The members' doubts in one view. A doubt is an unsigned hint, and its holder goes on voting. NULLIFY is binding, so
/// it takes f+1 doubts at once: one member's bad link never costs the quorum a voter, and f liars cannot end a view.
public final class Doubts {
    private record Raised(Doubt doubt, long nanos, boolean withdrawn) {}

    private final Timing timing;
    private final int faults;
    private final Map<Integer, Raised> bySeat = new TreeMap<>();

    public Doubts(Timing timing, int faults) {
        this.timing = timing;
        this.faults = faults;
    }

    /// What a member says now. [Doubt#NONE] withdraws what it said before.
    public void heard(int seat, Doubt doubt, long nowNanos) {
        if (doubt != Doubt.NONE) bySeat.put(seat, new Raised(doubt, nowNanos, false));
        else bySeat.computeIfPresent(seat, (_, was) -> new Raised(was.doubt(), was.nanos(), true));
    }

    /// What this node finds now. A silence is over once the leader is heard. Any other doubt stands for a while, or
    /// a leader could keep the members' doubts from overlapping.
    public void found(int self, Doubt doubt, long nowNanos) {
        if (doubt != Doubt.NONE || of(self, nowNanos) == Doubt.SILENT) heard(self, doubt, nowNanos);
    }

    public Doubt of(int seat, long nowNanos) {
        Raised raised = bySeat.get(seat);
        return raised == null || raised.withdrawn() || !isRecent(raised, nowNanos) ? Doubt.NONE : raised.doubt();
    }

    /// A member that has nullified doubts for good. It may have seen doubts overlap that here only came close, so
    /// those then count too, and it is not left out alone for the rest of the view.
    public boolean endTheView(Set<Integer> nullifiers, long nowNanos) {
        long others = bySeat.entrySet().stream()
                .filter(entry -> !nullifiers.contains(entry.getKey()) && isRecent(entry.getValue(), nowNanos))
                .filter(entry -> !entry.getValue().withdrawn() || !nullifiers.isEmpty())
                .count();
        return nullifiers.size() + others > faults;
    }

    /// The reason that most members have lately given, or [Doubt#NONE] if this node heard none.
    public Doubt cause(long nowNanos) {
        var counts = new EnumMap<Doubt, Integer>(Doubt.class);
        bySeat.values().stream()
                .filter(raised -> isRecent(raised, nowNanos))
                .forEach(raised -> counts.merge(raised.doubt(), 1, Integer::sum));
        return counts.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(Doubt.NONE);
    }

    private boolean isRecent(Raised raised, long nowNanos) {
        return nowNanos - raised.nanos() < timing.nanos(Span.DOUBT);
    }
}
