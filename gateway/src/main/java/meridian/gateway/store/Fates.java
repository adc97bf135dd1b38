package meridian.gateway.store;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.client.Reasons;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// What the fates of one id prove together.
public final class Fates {
    /// The payer has used the id for something else.
    public static final Verdict ID_REUSED = Verdict.rejected("AM05", Reasons.ID_REUSED);

    /// Or has paid this bank as much under another seal, as its gateways do if their secrets differ. With a second
    /// `ACSC` the customer would be credited twice.
    private static final Verdict OTHER_REF = Verdict.rejected("AM05", Fate.UNDER_ANOTHER_REF);

    /// Of one payer under one id. An honest one makes no more.
    private static final int MOST_OUSTED = 16;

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
            if (fate.verdict().equals(Verdict.CANCELLED)) return endedBy(fate, ticket, amount, Verdict.CANCELLED);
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

    /// The credits and the rejections of one id, which are stored apart, as one list.
    static List<Fate> joined(List<Fate> credits, List<Fate> unpaid) {
        if (unpaid.isEmpty()) return credits;
        var known = new ArrayList<>(unpaid);
        for (Fate credit : credits) {
            // What this very operation has ended follows from the credit.
            known.removeIf(fate -> !fate.isCredit()
                    && fate.payer() == credit.payer()
                    && fate.place().equals(credit.place()));
            if (known.stream().noneMatch(fate -> fate.payer() == credit.payer() && precludes(fate, credit)))
                known.add(credit);
        }
        return List.copyOf(known);
    }

    /// A payer that signs without a gateway can use an id again, and must not change what was told of it. But a hold
    /// that has ousted an offer is still the id's first use, and its credit has no seal.
    private static boolean precludes(Fate unpaid, Fate credit) {
        boolean isEarlier = unpaid.height() < credit.height()
                || (unpaid.height() == credit.height() && unpaid.index() < credit.index());
        return isEarlier && !(credit.seal().isEmpty() && unpaid.verdict().equals(ID_REUSED));
    }

    /// The rejections of an id with one more, or null if that adds nothing to what is known.
    static @Nullable List<Fate> with(Fate added, List<Fate> credits, List<Fate> unpaid) {
        List<Fate> payers = joined(credits, unpaid).stream()
                .filter(fate -> fate.payer() == added.payer())
                .toList();
        boolean isOusted = added.verdict().equals(ID_REUSED);
        boolean isImplied = payers.stream()
                .anyMatch(fate ->
                        fate.ref().equals(added.ref()) || !fate.verdict().equals(ID_REUSED));
        if (isImplied || (isOusted && payers.size() >= MOST_OUSTED)) return null;
        return isOusted || payers.isEmpty()
                ? Stream.concat(unpaid.stream(), Stream.of(added)).toList()
                : Stream.concat(Stream.of(added), unpaid.stream()).toList();
    }
}
