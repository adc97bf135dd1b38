package meridian.gateway.payer;

import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import meridian.gateway.letter.Ticket;
import meridian.protocol.flow.Bounds;
import meridian.protocol.flow.Headroom;
import org.jspecify.annotations.Nullable;

/// The offers that wait for room at one payee, the most urgent first. Its [Headroom] gives that room, and counts the
/// offers that the payee has yet to come to.
///
/// A payee that takes seconds for a verdict cannot be tried out within an offer's life, and may well think about any
/// number at once. So offers wait only for one that *works in turn*: its verdicts keep coming, and in about the order
/// of the offers.
final class PayeeQueue {
    /// So many earlier offers count as reached with each verdict, since a payee may put some aside.
    private static final int OVERTAKEN = 3;

    private static final long QUICK_NANOS = 1_000_000_000;

    /// The verdicts of a gateway that is short of CPU come in bursts, which may be this far apart.
    private static final long LULL_NANOS = 3 * QUICK_NANOS;

    /// One that says nothing for this long is down, and gets all offers when it is back.
    private static final long SILENT_NANOS = 8 * QUICK_NANOS;

    /// Each may hold a connection and memory of its bank, which payments to other payees need too.
    private static final int MOST_FOR_A_LATE_PAYEE = 2000;

    private static final long FEW = Bounds.OFFERS.ceiling() / Bounds.OFFER_COST;

    private record Sent(Headroom.Permit permit, long number, long nanos) {}

    private final LongSupplier clock;
    private final NavigableSet<OpenOffer> unsent = new TreeSet<>(OpenOffer.BY_END);
    private final SequencedMap<Ticket.Ref, Sent> unreached = new LinkedHashMap<>();
    private final Headroom room;
    private long sent;
    private long heardNanos;
    private long overrunNanos;
    private boolean worksInTurn;
    private boolean hasRunOut;

    /// Whether one has waited in vain since none waited.
    private boolean isSwamped;

    PayeeQueue(LongSupplier clock) {
        this.clock = clock;
        room = new Headroom(Bounds.OFFERS, clock);
        heardNanos = overrunNanos = clock.getAsLong() - SILENT_NANOS;
    }

    /// Whether a new one would only wait in vain too, or crowd out those to other payees.
    boolean refuses() {
        if (isSwamped && unsent.size() * Bounds.OFFER_COST >= room.earned()) return true;
        return unsent.size() + unreached.size() >= MOST_FOR_A_LATE_PAYEE && (isLate() || room.isBehind());
    }

    void add(OpenOffer offer) {
        unsent.add(offer);
    }

    /// Null if none waits.
    @Nullable
    OpenOffer first() {
        if (!unsent.isEmpty()) return unsent.first();
        isSwamped = false;
        hasRunOut &= !unreached.isEmpty();
        return null;
    }

    boolean mayLeave() {
        if (isLate() && clock.getAsLong() - heardNanos >= QUICK_NANOS) worksInTurn = false;
        if (isLate() && !worksInTurn && !isOverrun()) return true;
        boolean fits = room.admits(Bounds.OFFER_COST);
        if (!fits && isOverrun()) overrunNanos = clock.getAsLong();
        return fits;
    }

    void sent(OpenOffer offer) {
        unsent.remove(offer);
        unreached.put(offer.ref(), new Sent(room.begin(Bounds.OFFER_COST), sent++, clock.getAsLong()));
    }

    void waitedInVain() {
        isSwamped = true;
    }

    void answered(OpenOffer offer) {
        unsent.remove(offer);
        heardNanos = clock.getAsLong();
        Sent left = unreached.remove(offer.ref());
        if (left == null) return;
        boolean isInOrder = unreached.isEmpty() || left.nanos - oldest().nanos < QUICK_NANOS;
        worksInTurn = isInOrder && (worksInTurn || heardNanos - left.nanos < QUICK_NANOS);
        left.permit.finish();
        for (int i = 0; i < OVERTAKEN && !unreached.isEmpty() && oldest().number < left.number; i++)
            unreached.pollFirstEntry().getValue().permit.finish();
    }

    /// Of a verdict on no open offer, which may also be a second gateway's.
    void heardLate() {
        if (hasRunOut) heardNanos = clock.getAsLong();
    }

    void ranOut(OpenOffer offer) {
        unsent.remove(offer);
        hasRunOut = true;
        Sent left = unreached.remove(offer.ref());
        if (left == null) return;
        left.permit.drop();
        worksInTurn |= unreached.size() > FEW && clock.getAsLong() - heardNanos < SILENT_NANOS;
        if (unreached.size() > FEW && clock.getAsLong() - heardNanos < LULL_NANOS) overrunNanos = clock.getAsLong();
    }

    /// Offers have run out before it came to them, while it was answering others. So more at once would not help,
    /// whatever its pauses and its order suggest. That holds for as long as offers have to wait.
    private boolean isOverrun() {
        long now = clock.getAsLong();
        return now - overrunNanos < LULL_NANOS && now - heardNanos < LULL_NANOS;
    }

    private boolean isLate() {
        return !unreached.isEmpty() && clock.getAsLong() - oldest().nanos >= QUICK_NANOS;
    }

    private Sent oldest() {
        return unreached.firstEntry().getValue();
    }
}
