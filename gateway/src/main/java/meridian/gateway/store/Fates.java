package meridian.gateway.store;

import java.util.List;
import meridian.client.Reasons;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;
/// What the known uses of an id prove of one offer.

public final class Fates {
    /// The payer has used the id for something else.
    public static final Verdict ID_REUSED = Verdict.rejected("AM05", Reasons.ID_REUSED);

    /// Or has paid this bank as much under another seal, as its gateways do if their secrets differ. With a second
    /// `ACSC` the customer would be credited twice.
    private static final Verdict OTHER_REF = Verdict.rejected("AM05", Fate.UNDER_ANOTHER_REF);

    /// By a cancel that seals nothing, and so ends every offer of its id alike.
    private static final Verdict CANCELLED = Verdict.rejected("DS02", "cancelled");

    private Fates() {}

    /// Null until its id is known to be used. A deadline proves nothing, since a resend may have a later one.
    ///
    /// @param known the fates of its id
    public static @Nullable Fate of(Ticket ticket, long amount, List<Fate> known) {
        for (Fate fate : known) {
            if (fate.payer() != ticket.payer()) continue;
            if (fate.ref().equals(ticket.ref())) return fate;
            // That the id went to something else than another offer does not say that it is not this one's.
            if (fate.verdict().equals(ID_REUSED)) continue;
            if (fate.verdict().equals(CANCELLED)) return endedBy(fate, ticket, amount, CANCELLED);
            boolean paidAsMuch =
                    fate.isCredit() && ticket.ref().isOf(ticket.payer(), ticket.id(), ticket.seal(), fate.amount());
            return endedBy(fate, ticket, amount, paidAsMuch ? OTHER_REF : ID_REUSED);
        }
        return null;
    }

    private static Fate endedBy(Fate other, Ticket ticket, long amount, Verdict verdict) {
        return new Fate(
                ticket.payer(),
                ticket.id(),
                ticket.ref(),
                amount,
                verdict,
                null,
                other.pass(),
                true,
                other.height(),
                other.index(),
                Reference.NONE);
    }
}
