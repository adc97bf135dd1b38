package meridian.replica.availability;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import meridian.protocol.message.ConsensusMessage;
import meridian.protocol.message.ConsensusMessage.Holding;
import meridian.protocol.message.ConsensusMessage.HoldingChanges;
import meridian.protocol.roster.Roster;
import meridian.replica.timing.Span;
import meridian.replica.timing.Timing;
import org.jspecify.annotations.Nullable;

/// What a member tells the leader for its [Holdings]. Among many banks few move in a tick, so it names only those. A
/// new leader gets the whole list, which is also repeated now and then, in case a message was lost.
public final class HoldingNews {
    private final Timing timing;
    private final boolean hasNewForms;
    private List<Long> told = List.of();
    private int toldSeat;
    private long toldAllNanos;

    public HoldingNews(Timing timing, boolean hasNewForms) {
        this.timing = timing;
        this.hasNewForms = hasNewForms;
    }

    /// Null if the leader has been told all of it.
    public @Nullable ConsensusMessage tell(int leader, List<Long> held, long nowNanos) {
        List<Long> before = leader == toldSeat ? told : List.of();
        if (held.equals(before)) return null;
        told = held;
        toldSeat = leader;
        if (hasNewForms
                && held.size() > Roster.FEW_BANKS
                && held.size() == before.size()
                && nowNanos - toldAllNanos < timing.nanos(Span.DOUBT)) return changes(before, held);
        toldAllNanos = nowNanos;
        return new Holding(held);
    }

    private static HoldingChanges changes(List<Long> before, List<Long> held) {
        var moved = new ArrayList<HoldingChanges.OfBank>();
        for (int bank = 0; bank < held.size(); bank++) {
            if (!Objects.equals(held.get(bank), before.get(bank)))
                moved.add(new HoldingChanges.OfBank(bank, held.get(bank)));
        }
        return new HoldingChanges(moved);
    }
}
