package meridian.replica.liveness;

import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import meridian.protocol.message.Doubt;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;

/// The members' doubts in one view. A doubt is an unsigned hint, and its holder goes on voting. NULLIFY is binding, so
/// it takes f+1 doubts at once: one member's bad link never costs the quorum a voter, and f liars cannot end a view.
///
/// A member gives *notice* of a silence a trip before that is too long, so that its doubt travels while the time runs
/// out. Such a doubt is *ripe* once it has stood for as long. Until then it counts only where the silence is confirmed:
/// for a member whose own doubt is ripe, or beside a NULLIFY.
public final class Doubts {
    private record Raised(Doubt doubt, long nanos, long ripeNanos, boolean withdrawn) {
        boolean isRipe(long nowNanos) {
            return doubt != Doubt.SILENT || nowNanos - ripeNanos >= 0;
        }
    }

    private final Timing timing;
    private final int faults;
    private final int self;
    private final LongSupplier roundTripNanos;
    private final Map<Integer, Raised> bySeat = new TreeMap<>();

    public Doubts(Timing timing, int faults, int self, LongSupplier roundTripNanos) {
        this.timing = timing;
        this.faults = faults;
        this.self = self;
        this.roundTripNanos = roundTripNanos;
    }

    /// How long before its deadline a silence is doubted. One late beat is never enough.
    public long noticeNanos() {
        return Math.min(roundTripNanos.getAsLong() / 2, timing.nanos(Span.SILENCE) - 2 * timing.nanos(Span.TICK));
    }

    /// What a member says now. [Doubt#NONE] withdraws what it said before.
    public void heard(int seat, Doubt doubt, long nowNanos) {
        Raised was = bySeat.get(seat);
        if (doubt != Doubt.NONE) {
            long ripeNanos =
                    was != null && of(seat, nowNanos) != Doubt.NONE ? was.ripeNanos() : nowNanos + noticeNanos();
            bySeat.put(seat, new Raised(doubt, nowNanos, ripeNanos, false));
        } else if (was != null) {
            bySeat.put(seat, new Raised(was.doubt(), was.nanos(), was.ripeNanos(), true));
        }
    }

    /// What this node finds now. A silence is over once the leader is heard. Any other doubt stands for a while, or
    /// a leader could keep the members' doubts from overlapping.
    public void found(Doubt doubt, long nowNanos) {
        if (doubt != Doubt.NONE || of(self, nowNanos) == Doubt.SILENT) heard(self, doubt, nowNanos);
    }

    public Doubt of(int seat, long nowNanos) {
        Raised raised = bySeat.get(seat);
        return raised == null || raised.withdrawn() || !isRecent(raised, nowNanos) ? Doubt.NONE : raised.doubt();
    }

    /// When this node's own doubt will be ripe, if it has one that is not.
    public OptionalLong ripeningNanos(long nowNanos) {
        Raised own = of(self, nowNanos) == Doubt.NONE ? null : bySeat.get(self);
        return own == null || own.isRipe(nowNanos) ? OptionalLong.empty() : OptionalLong.of(own.ripeNanos());
    }

    /// A member that has nullified doubts for good. It may have seen doubts overlap that here only came close, so
    /// those then count too, and it is not left out alone for the rest of the view.
    public boolean endTheView(Set<Integer> nullifiers, long nowNanos) {
        boolean isConfirmed = !nullifiers.isEmpty()
                || (of(self, nowNanos) == Doubt.SILENT
                        && ripeningNanos(nowNanos).isEmpty());
        long others = bySeat.entrySet().stream()
                .filter(entry -> !nullifiers.contains(entry.getKey()) && isRecent(entry.getValue(), nowNanos))
                .filter(entry -> !entry.getValue().withdrawn() || !nullifiers.isEmpty())
                .filter(entry -> isConfirmed || entry.getValue().isRipe(nowNanos))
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
